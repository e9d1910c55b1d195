# Simulating all features together

## Problem

In `79b422b`, bookings, suspension, pre-emption, pairs and backup inputs each passed their own tests, and put wrong content on air where they met.
The simulation could not see that. Its senders belonged to streams, and its receivers took their expectations from the committed state.

## Design

Encoders and decoders now know only UDP ports. An oracle that imports nothing of the product judges their record after the run. It has three verdicts for
a message at an output: required, forbidden, or neither while a request is unanswered or a fault has left no gateway.

- A message is required only if some stream is on air 30 ms before and after its send time, plus the skew. That covers the clock error, and leaves no tolerance at a handover.
- Operators and faults are coroutines, so requests overlap and a fault can fall between a commit and its answer.
- Each action is at one of two instants, with a spread of 0, 10, 60, 300 or 1,000 ms.
- A victim reserves 50 Mbit/s and sends 1, so pre-emption needs no heavy traffic. A schedule takes 0.45 s of CPU time.

The links are therefore not full. Senders are evenly paced and reliable, only UDP outputs are judged, and a schedule has one failure besides a retired link.

## On the released code

With takes left out, 184 of the first 600 schedules failed on `79b422b`. The seeds are those of `181a16e`, and for the last row of `746ea3e`:

| Known fault | Seed |
| --- | --- |
| A panic after the removal of a pair's link | 126 |
| Outputs stay closed after a cancelled pre-emption | 120 |
| Suspended content goes to air | 44 |
| A handover loses 1 s with `switch`, and repeats the skew with `merge` | 61, 8 |
| Both gateways send after the relay path has failed | 390 |
| A slow holder keeps its lease | 7 |
| Repeats after a one-way cut, and with jitter | 65, 15 |
| A handover to a lower latency loses messages | 117 |

The first version missed the last one: a latency of 1.5 s still fitted the successor's queue. I knew that fault, and added a latency of 4 s to find it.

## On the redesigned gateway

54 of the first 1,000 schedules failed. At least five were errors of the test bed, such as forbidding the switch that a drain causes. The others had about ten causes,
none of which had been reported. `TestCombinedSeedsThatFoundDefects` names those that were fixed first.

I corrected the oracle three times, each time to what the manual or I15 allows: a drain of a switched source is a switch, an outage delays a taker's drain and so the output's
return, and an extension covers what a stalled source reads after it.

At `5f30fa7`, 158 of the first 10,000 schedules failed. In 92 of them, a gateway of a pair reads slowly. In those that I read, its healthy partner lost messages too.
The other causes that I identified:

| Cause | Seeds |
| --- | --- |
| A pre-emption is answered while a receiver that has lost the managers still plays the victim | 514, 1168 |
| A merge's replay repeats messages across a handover | 941, 1043 |
| The gateways of a pair send the taker and the displaced stream together | 664, 2020 |
| A take pauses the output for up to 390 ms if the managers die during its installation | 208, 1616 |
| Late messages of a backup input pass a suspension through the next booking | 1808 |

## The last failures

With the deferral by lag, 73 of 10,000 failed at `10bf2c5`. `site-progress.md` has the 15 about a pair's progress and a merge's takeover,
and `endpoint-schedules.md` the fixes in the gateway. The others:

| Cause | Seeds | Fix |
| --- | --- | --- |
| A pre-emption was answered once the links were free, while a receiver still played its buffer. It took no fault, only a slow watch | 514, 1701, 2910, 3082 | It also waits for the live receivers, for 2 s at most |
| A paused receiver missed a pre-emption and the restoration | 8448 | A restoration starts new intervals, like a resumption |
| A new leader judged a gateway by an assessment from before the first reports, and did not wait for it | 6015, 8279 | A newer report of a link to it counts |
| An update of a stream that was deleted meanwhile waited for nothing | 4886 | It waits for the deletion |
| A stream started with a backlog of 1.3 s, and the playout clock shed that at 2% | 3334 | Above 300 ms it sheds at twice the rate |

I expected the 28 with forbidden content to have many causes. Most were the first row.

The oracle changed three more times, each with a test:

| It required | Why that was wrong | Seeds |
| --- | --- | --- |
| A message whose send time, and both ends of its tolerance, were on air | The message was ingested in 20 to 40 ms between those instants, when no stream was | 3564, 3657, 3693, 8480, 9466 |
| No gap within a taker, if the displaced stream was active | P3 covers a stream only once it is active. Without a fault the gap is still a violation | 208 |
| A switched stream with a dead primary encoder, 1 s after the answer | The manual gives the other input 1 s of signal, and the switch 300 ms | 2395 |

The next sweep had one failure, 5396. An output was added 49 ms before a booking's end, so only one gateway of the pair had messages for it, and sent
them while its partner already sent the next booking. A standby now ends the earlier interval when its partner's progress shows that handover.
All 10,000 pass at `60bd83f`. They are the seeds that guided the fixes, and no others have run.

## With each fix undone

Failures among the first 400 schedules, none of which fails otherwise:

| Row | Undone | Failures | A seed |
| --- | --- | --- | --- |
| F1 | A heartbeat through the relays reads the session of a removed link | 16 | 2 |
| F2 | A closed endpoint keeps its retry time | 29 | 2 |
| F3 | Marks are ignored | 28 | 33 |
| F4 | A backlog holds 2 s and the burst | 9 | 3 |
| F4 | The holder claims messages that wait for the earlier booking | 1 | 388 |
| F5 | A handover resets the inputs' health and the selection | 25 | 4 |
| F5 | A handover resets the merge | 33 | 153 |
| F7 | No bypass for heartbeats | 3 | 78 |
| F8 | No lag, no check of the holder's progress, and F9 | 13, of which 4 with a slow holder | 22 |
| F9 | Any heartbeat is contact | 9 | 327 |

Several mechanisms now cover F8. With only the lag undone, and before the check of the progress existed, 1 of 800 failed.
