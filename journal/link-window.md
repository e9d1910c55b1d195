# A window for each link replaces the overload control

## Problem

On a late host, `dbaeebd` lost packets in its sockets. Each loss became a repair request, each repair cost more CPU time, and three
controllers (lending limits, repair throttles and PI shedding) reacted to one another. `treecast-bench peak` had gaps of 3.8 and 6.2 s and lost
146,000 and 53,000 messages on a machine on which `c0872c7` had 120 and 164 ms.

## Decision

A parent may have only a window of unacknowledged bytes on a link. It is the reserved rate of the link's branches times the round trip plus a margin,
and the receiver's socket holds the windows of all its parents. What does not fit waits in the logs, which keep 10 s. A late node therefore
loses nothing, and catches up from cursors instead of from repair requests. [deferral.md](deferral.md) has the case in which a node stays short of CPU time.

Three alternating runs on a 32-core machine, of the window alone against the commit before it:

| | Before | With the window |
| --- | --- | --- |
| `peak`: longest gap, ms | 11,289 (9% steal), 232, 241 | 287 (3% steal), 212, 138 |
| Violations | 185,724, 65, 12 | 0, 0, 0 |
| Cores | 25.7 to 27.0 | 25.2 to 26.4 |
| 99th percentile of the failover's gaps, ms | 95, 104 in the quiet runs | 210, 175, 113 |
| `cpu-loss`: longest gap from 1 s after the shortage, ms | 6,515, 2,306, 2,887 | 2,210, 3,377, 3,803 |
| Reliable messages lost there | 293,000, 0, 0 | 0, 0, 0 |

So the window ended the collapse and the loss, but did not shorten the recovery from `cpu-loss`, and it made the failover slower:
the 99th percentile of the detection rose from 25 ms to between 42 and 60 ms.

## Options that lost

These were measured in the simulation.

| Option | Result |
| --- | --- |
| A window from the measured service rate | A link that had been slow once got a small window, which kept it slow |
| The smoothed round trip in the window | It includes the wait in the peer's socket, which the window is to limit. The minimum also drifts up under a standing queue, so samples are ignored during an overload |
| The declared delay alone | A stale declaration throttled the link. The window takes the larger of it and the measured minimum |
| An Ack every 8 ms | 14% more CPU time. Acks are 24 ms apart unless the peer is blocked or the socket is small |
| Ignoring the queue on the way back | Wide seeds 7 and 457 starved a link whose reverse direction was queued |
| No limit on the source's shaper after a stall | Seed 576 broke I13. The shaper has 50 ms of credit for a stall |
| A pacer that is always 24 ms deep | A carrier's policer drops such bursts. The depth grows by a quarter while bursts pass, and backs off for 10 min after a loss |

## Wrong guesses

- That the window alone would bring `cpu-loss` below 300 ms. Most of the remaining gap is detours that start late and need packets that their relays have released. See [fixed-cost.md](fixed-cost.md).
- That repairs could stay in one queue. A repair of seconds delayed the repair of a single lost packet, so a short one now overtakes.

## Open faults

- The pacer finds an undeclared policer by exceeding it. `TestALinkPassesItsCarriersPolicer` expects no drop, and sees 8 to 10.
