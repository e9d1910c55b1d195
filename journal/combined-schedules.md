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
