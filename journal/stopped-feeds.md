# Why a late host stayed late

## Problem

With [link windows](link-window.md), `peak` still collapsed on a host that withheld 10% of its CPU time: gaps of 6 to 12 s, where `c0872c7` had 206 ms at 14%.
Profiles of the two builds differed by less than a tenth, so the cost of a packet was not the cause. Every node therefore logged its counters each 100 ms,
and each subscription, position, repair request and hole. Merged by the host's clock, those logs showed three feedback loops.

| Loop | Evidence |
| --- | --- |
| A relay near an overload kept 3 s more of its logs | Within 2 s of the first overload, page faults rose from 120,000 to 730,000 a second, and the logs from 1.6 to 10 GB |
| The children of a late relay moved to their detours | 3,000 to 14,000 detours stayed on, with 2 to 6 Gbit/s of duplicates. They oscillated, because each detour yielded as soon as its primary was dropped |
| A relay whose standby feed had yielded kept its old position | After a stall it resumed from there. In `cpu-loss`, 87% of all requested packets were seconds old, and repairs took 8 Gbit/s |

The first loop was my own remedy for the third. The simulation had shown that detours needed packets which their relays had released, and I had not asked why they wanted them.

## Each change

One run each on a host with 3% to 12% steal time, on which a compiler may have run too. The gap of `cpu-loss` is the longest from 1 s after the shortage.

| Variant | `peak`: gap, ms | `cpu-loss`: gap, ms |
| --- | --- | --- |
| Before | 2,322; 11,805; 6,235; 14,787 | |
| No longer logs, and no detour around a late relay | 372; 281 | 4,108; 4,487 |
| Instead, such a detour only if the neighbours have time for feeds; deferral after 1 s in place of 300 ms | | 3,456; 2,584 |
| That, and a relay whose feed has stopped restarts its log at the first position that it hears of | | 734 |

With the last row the old requests were gone. On a quiet host, and with deferral after 300 ms again, that gap was 116 and 253 ms.
The first two changes were not measured apart.

A stall still extends the relay's log by its own length. After `cpu-loss`, that and the backlog add about 1.2 GB to all logs within a second.

## A regression of the shared shortage

At first a relay with contended neighbours called itself late only when it deferred streams. An independent check then stopped a relay for 60 of every 70 ms on a busy host.
Its one stream was never deferred, and fell 7 s behind. The exception now ends after 1 s of lateness.

## Two regressions of the restart

- The position followed the request as a separate frame, behind hundreds of other requests. A relay that got the request first passed it on without a position,
  or with that of a detour 10 s earlier. The request now carries the position.
- A second child that was a packet behind the first waited for a round trip at each hop, because a relay asked for no repair until its parent had delivered. It now knows where the replay starts.

## A false suspicion beside a backlog

A suspicion of 10 ms started a detour to the live edge of a stream whose primary path was 400 ms behind. The detour had ended when its replay arrived. The node took those
packets, and then had nothing for 400 ms. It now takes at most four packets beyond its parent from a detour that has ended. Taking none cost a thin link a repair.

## Keeping the cursors of a link that is down

This was not built. A parent already holds its log for such a child, which resumes in order, so only the handshake would be saved.
One took 480 ms during the shortage, at a source gateway that then held its input until its table was confirmed. None of the traced gaps after the shortage waited for one.

## Deferral during the shortage

With deferral after 300 ms, 900 streams were deferred during the second of shortage, and the newest had gaps of 2 s. The highest priority now waits for 1 s if the neighbours
have stopped their feeds too. On a slow host, one run each, the gap after the shortage was 5,088 ms before and 332 ms with that. The first of those runs also had a relay that never caught up.
A node that is short by itself keeps 300 ms, so that the streams which fit keep every promise.

## What is left

The managers bypass a link that has gone down three times, also if a stalled host was the cause. Each bypass doubles its streams for a while, on relays that have no time for it.

On a full host, the fair scheduler gives the whole shortage to the busiest relays. The one with 0.36 cores of work was runnable for 97% of the time, while 6 cores were idle.

## All changes against `69e966f`

Alternating runs on one machine. Each cell has the steal time in percent, and the longest gap in ms.

| Case | Before | After |
| --- | --- | --- |
| `peak` | 10.9: 50,977, with 15 million lost. 4.5: 276. 1.1: 160 | 10.1: 343. 2.6: 152. 0: 105 |
| `full-rate` | 8.5: 7,103. 2.1: 206. 0.1: 238 | 12: 1,374. 1.8: 157. 0.1: 100 |
| `cpu-loss`, from 1 s after the shortage | 11.3: 16,199, with 1.2 million lost. 2.1: 2,063. 0.1: 2,200 | 9.8: 8,675. 1.0: 1,333. 0.3: 768 |
| Cores of the quietest `peak`; of `silent` | 23.5; 8.1 | 25.7; 7.1 |

Before a late relay's exception ended after 1 s, quiet runs of `cpu-loss` on other machines had 116, 253, 125 and 950 ms. That limit may have cost some of the gain; it was not measured alone.
Earlier builds of these changes still collapsed in `peak` at 11% and at 20% to 26% steal time, and lost 12 to 40 million messages.

## A reversion to a parent that is far behind

One trace of `cpu-loss` showed a cause of the gaps after the shortage. A parent's confirmation waits in the same sockets as its packets. When it arrived, the detour was 500 ms ahead,
and the node dropped it. Refusing a confirmation while the measured lead exceeds 300 ms left gaps of 1,151 and 1,744 ms, against 785 to 955 without, so it is not the only cause and was not kept.
No stream was deferred in that run.
