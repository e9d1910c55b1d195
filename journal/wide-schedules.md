# Tests that find what an outside client found

## Problem

`c0872c7` passed 10,000 random schedules, and an outside client then broke three of its four promises. The schedules had evenly
paced senders, clean crashes, and tables that came straight from the committed state. They bypassed the gateway. `emulate` said
"Every promise held" after a run without a fault, and excused a node that lost its disk while the managers were down.

## What the simulation runs now

| Part | Options | Choice |
| --- | --- | --- |
| Gateway | A second kind of sender beside the one that published to the engine, or the real gateway for every test | The real one, behind an in-memory driver. The earlier tests passed with their seeds and limits, and 9 more bytes of framing in each packet |
| Tables | Copies of the committed state, or the real sealed watch and replica | The real ones. A model would have had the neighbours' copies at the instant of the answer, which is the first defect below |
| Full links | Offer streams until some are refused, or lower capacities afterwards | `FillLinks` lowers a quarter, half or all of the links to their reservations. Refusals leave slack on nearly every link, and fill all paths alike |
| Slow nodes | A duty cycle, or a limit on the datagrams read in a second | Both. With the released failover, 11 of the first 40 schedules failed, most of them through the read limit |
| Mix | Every feature in every schedule, or a random half (swarm testing) | A random half. `-features` concentrates a run: the same 3,000 seeds failed 16 times with the mix, and 171 times with bursts, full links, rate changes and the two manager faults alone |

A schedule takes about 0.33 s of CPU time.

## Defects that the schedules found in the new code

| Frequency | Defect | Fix |
| --- | --- | --- |
| 2 of 3,000 | A gateway had installed a new output, the answer went out, and the managers died before a neighbour had the copy. It restarted before its next save, and fed the removed output for good | The answer also waits for one neighbour's copy |
| At least 7 of 9,000 | A receiving gateway resumed after 2 s. Its relay fetched that range ahead of new packets, and the other receivers fell up to 1 s behind | A repair request names its purpose, and a catch-up goes last on a shared link |
| About 20 of 10,000 | A relay that had been slow kept its streams shed for twice its last queue delay. A backup relay stayed "restored" until its first packet, and refused the next replay | Restore once the queue is gone. A relay without a subscription is not "restored" |
| 1 of 10,000 | A hole that an earlier detour had opened stayed open on a standby feed. The next failover fetched 138 useless packets over a full link | Such a hole is deferred again |
| 19 of the next 10,000 | A relay that ran 10 ms in 70 gave a stream 60% of its rate and never signalled a degrade. A flow's credit ends at 250 ms, which was only 42 ms of that link's time | One late flow is enough for a degrade |
| 1 of the same | A relay returned with only a standby feed, from its own child. The child reverted, and the relay started no detour, because a packet schedules no update | The first packet after an outage schedules one |

For the catch-up, the first idea was to put every old resend last. A sole receiver on a full link would then gain only 10% a second
while the source evicts, and lose what it keeps today. So a relay marks a catch-up as shared only if it has another child. The
first version of that fixed four of seven seeds: the gateway also subscribed from its old position, which fetched the same range unmarked.

## Mistakes in the checks

Most of the first 194 failures were the checker's. Each correction was limited to its cause.

- A gateway that was paused was held to the latency limit 2 s after it resumed. On a full link its own backlog needs ten times the pause.
  Its senders now stop for 5 s first. The other receivers of its streams stay checked throughout, which found the catch-up defect.
- An output that opens during a backlog sets its playout clock that much late, because the gateways share no clock. The check allows
  the lag at that moment. Such an output's latency does exceed `latency_ms`.
- An output that has just opened may start anywhere, and a restarted gateway may repeat its last message.

## Undoing each fix

Each row reverts one fix with a patch of one to three lines, through `go test -overlay`. The counts leave out one seed that failed without any patch.

| Patch | Failures in 500 wide schedules | Directed test that also fails |
| --- | --- | --- |
| The answer does not wait for the nodes | 133 | |
| The answer does not wait for a neighbour's copy | 0 | `TestWideSeedsThatFoundDefects` |
| A higher rate needs a second step | 5 | |
| No download from neighbours | 60 | |
| A gateway is never held | 4 | |
| A delete releases at once | 34 | |
| No signal degrade | 81 | `TestASlowRelayOrLinkIsAFailure` |
| Damping keeps a link down | 18 | `TestAnUnstableRelayStillServesAsTheLastPath` |
| No shaper at the source | 4 | |
| Markers overtake the backlog, and the log shrinks at once | 7 | `TestALowerRateDrainsTheBurstBeforeIt` |
| After its own stall, a node's detour only borrows capacity | 27 | |
| The playout buffer shrinks with the rate | 0 | `TestAMuchLowerRateLosesNothingInThePlayoutBuffer` |
| A catch-up goes first | 0 | `TestWideSeedsThatFoundDefects` |

The schedules cannot find the playout defect: at 4 Mbit/s or less, a stream never fills the smallest buffer of 4 MiB. They also missed
the stall at first. No sender in them exceeds its rate, so a detour gets its capacity in any class. They now check the class itself.

## `emulate`

A promise counts as exercised only if its own situation occurred, and not as soon as any message was checked. By that rule the
demo had never exercised P4, so it now ends with a loss of the quorum. A promise that is not exercised does not fail the run, because
most workloads are about one of them.

A fault with `after` resolves its target first and then waits for the response. In the other order, listing the streams would give the managers the time to install the change.
