# The lease: contact, lag and the heartbeats' paths

## Problem

An outside check of `79b422b` found five faults, and the tests that were written for them reproduce each there.

| Fault | `79b422b` | Now |
| --- | --- | --- |
| A link was removed, then every neighbour is silent | A panic | None |
| The holder receives but cannot send | 100 to 310 ms repeat | 16 to 18 ms, on real processes |
| The holder stops for 60 ms of each 70 | Half the rate | A handover, 156 ms of added latency |
| The relay path is out of service, then the pair's link is cut | Both send | A gap of 4 ms |
| A source pair with access links of 1 and 60 ms | A gap of 320 ms, 233 predicted | 230 to 234 ms |

Only the chosen designs were built. The alternatives were rejected by reasoning.

## Contact

| Option | Verdict |
| --- | --- |
| The serial that the partner's heartbeat already echoes | Free, but up to 8 ms old without any fault, which leaves little of the 20 ms. No relay answers it |
| The timestamp that hellos echo | A busy link sends a hello only every 24 ms |
| A routed frame to a neighbour and back, like the Echo function of BFD | Chosen. Released relays and gateways forward it unchanged. It costs one more datagram for each heartbeat |

Contact ends when the oldest unanswered request is overdue, and not a fixed time after the last answered one. Otherwise a gateway whose loop takes 20 ms would never send.

Wrong guess: that one timeout fits every path. A gateway that can send but not receive stops its heartbeats, and the last one arrives by the slow path.
Adding that path's delay again made the gap 323 ms with access links of 40 ms. The timeout now depends on the path of the latest heartbeat.

## Paths

A path reserves nothing, so it is derived from the outage and not stored. In each stream's entry, a new path would have needed a new revision, which
changes what `Apply` does and so needs a new cluster version. The gateway's settings are versioned by their hash, so the bypasses went there.
A second shortest path can miss a disjoint one that exists. One search for each failure that cuts all earlier paths cannot.

## The search

It runs the real `Lease` without its timers: 557,240 states up to term 2, and 3.2 million up to term 4. Its first run found two holders. That trace needs a heartbeat of a gateway's
earlier run to arrive after the next run has waited a second, and its absence is now a stated assumption.

## What full links showed

- A returning gateway caught up over its own access link, so a fault of its partner 2 s later stalled the output for 760 ms. It now also asks the partner, which keeps the whole retention.
- An SRT site output loses 1 to 3 packets of 5 ms when its holder is killed or paused, because the SRT library sends on a 10 ms tick. Claiming progress 12 ms late would
  turn that into a repeat of 28 ms when the holder is cut off. Ending the contact 8 ms earlier as well would stop the output on a pair link with an understated delay.
  [site-progress.md](site-progress.md) has the solution.
- The request to the partner (`isCatchingUpInPair`) cannot go. Without it, a gateway whose access link returns 200 ms before the pair's link is 2.4 s behind a second later.
  The test had not shown that, because it healed both links at once. In that order the second gateway did not catch up either: it asked once, before its partner
  had the link, and the slow repairs on its access link then suppressed each retry. It now asks again when a parent starts to deliver.

## The predicted takeover

F10's gap of 230 to 234 ms matched the prediction of 233 by chance: that was the term of a detour, and the takeover's own term was 187 ms. The primary tree used the
access link of 60 ms, so the standby feed from the other gateway was 50 ms ahead, and that lead ended with its gateway. The prediction now counts the lead, and the 4 ms
between two checks of the timeout. A merge's replay needs no term: its copies and the lateness of the failed path share the same 50 ms.

