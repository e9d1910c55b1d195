# Recovering in order

## Problem

With [deferral](lag-and-deferral.md) restored, "CPU loss" still lost 1.1 million reliable messages on a 32-core Zen 5 machine on which
`79b422b` lost 9.6 million. I had taken the fault for an even slowdown. Counters of all nodes, read every 200 ms, showed otherwise: about
15 relays and 35 gateways stay on the run queues of the lost cores for 300 to 1,000 ms. So 200 link ends are down at once.

Each link came back at its newest packet, and the backlog was fetched from the source as repairs, hop by hop. Repairs were 30% of the traffic,
receivers decrypted twice, and zeroing pages for the growing logs took 3 to 4 cores. The machine stayed saturated for the rest of the run.

## Options

Each row is one run of `treecast-bench cpu-loss`, on several machines of that kind. Rows include the changes above them, unless marked.

| Change | Reliable messages lost | Longest gap, s | Highest share of repairs |
| --- | --- | --- | --- |
| `10bf2c5` with two small repair fixes | 1,086,831 | 7.4 | 0.29 |
| A drained socket means no lag | 559,339 | 6.8 | 0.33 |
| Batches of 1.5 times the wait for a core, up to 8 ms | 86,169 | 6.2 | 0.30 |
| 3 times that wait | 0 | 2.6 | 0.26 |
| The same with one runtime processor (not kept: TLS and tables would delay the loop) | 21 | 3.4 | 0.15 |
| The parent holds its log, and the child resumes in order | 0 | 3.2 | 0.12 |
| Catch-up at no more than 40% above the rate | 0 | 3.1 | 0.06 |
| The same without any deferral (not kept: priorities need it) | 0 | 1.5 | 0.03 |
| The engine doubles the batch interval by its mean lag; the fixes of the next section | 5, 0 | 2.6, 2.3 | 0.13, 0.06 |
| A backlog that shrinks starts no deferral | 0, 0 | 1.2, 1.4 | 0.01, 0.02 |
| `93d4c33`, whose mean lag wrongly included its own batch interval | 0, 0, 0 | 2.5, 1.0, 1.4 | 0.11, 0.03, 0.03 |

Only one of these runs had no gap above 300 ms that ended more than 1 s after the loss. The variants that were not kept were switches in a patch.

## What the schedules found

A dump of one stream's log, holes and cursors at every node, each 100 ms, explained nearly every failed seed.

| Seeds | Cause |
| --- | --- |
| Overload 237 | On a full link, the source's log expired before a shared catch-up had passed. The parent now holds its log |
| 97, 374, 792 | A shared catch-up waits for an empty branch, which a recovering stream never has |
| 1706, 1780, 1666 | A relay that lagged when its parent died took the failure for its own, and started no detour for 2 s |
| 1886 | A detour around a degrade yielded, and with it a needed detour on the same branch |
| 954 | A feed ran ahead of a late primary path and then yielded |
| 1150, 1528 | A late branch held its markers, so the managers abandoned a generation that other receivers were ahead on |
| 32 | A relay told its parent to skip packets that its child had just requested, and gave up a hole that was being filled |
| Wide 1546 and seven more | A thin link's queue of 430 ms drained at the reservation's headroom, for 4 s after the fault |

Pausing the primary path for every queue drained it, but a link that stayed below its capacity then flapped. The child now pauses only a queue that has begun to fall.

## Priorities

Of 96 schedules with a lasting overload, 17 to 23 fail. In a sample of 24, the gain, the target and a slower return each left 5 to 7 failures.
In those that I read, the host loses over half of its CPU time at once, and streams of higher priority have gaps or stay late.

## The main job is not better

Longest gaps in ms, with the kill of the busiest relay. Builds alternated.

| Machine | Load | `79b422b` | This design |
| --- | --- | --- | --- |
| A virtual machine, before `93d4c33` | Full rate | 88 | 48 |
| A slower one, `93d4c33` | Full rate | 53,041 (a collapse), 139, 117 | 7,005 (135,068 messages lost), 279, 190 |
| | Peak | 30,571 (a collapse), 391, 177 | 312, 248, 128 |
| A third, with the mean corrected | Full rate | 120, 95, 103 | 156, 151, 77 |
| | Peak | 108, 177, 195 | 157, 262, 184 |
| The third, after the fix of the needless repairs below | Full rate | | 53, 62 |
| The third, confined to 27 cores | Full rate | 126, 95, 15,941 (a collapse) | 102 to 369 in four runs, mostly without a fault; up to 1,273 with the switches below |

The feeds flow, so the nodes use 25.5 cores in place of 22.5 at full rate, and 24.9 in place of 23.1 at the peak. Without feeds, the peak took 23.8 against 23.9.

I did not find the cause of the gaps on 27 cores. These guesses were wrong, in one or two runs each: the feeds' threshold (0.6 to 2 ms), the
threshold for longer batches, deferral, dropping all feeds at a standing lag, the backoff of repairs, the yielding of detours, and a feed's promotion.
Those runs had no overflow of a socket. One dump showed a precautionary detour fetching 225 old packets across primary links, and four wide schedules had such
needless repairs at a relay that had returned. A relay now repairs no hole that its children are past. I have not repeated the runs on 27 cores since.

A gap of about 150 ms at the kill suggests that a detour waited for the link's timeout, because a link counts as recovering for 2 s.
Letting detours yield only during an overload gave 273, 87 and 142 ms, with violations in two runs, so I did not keep it.

## Where the CPU time goes

Cores at the peak without feeds, of 24: system calls that send 4.3 and receive 2.1, the runtime's scheduler and monitor 2.6, waiting for prefetches 2.1,
opening payloads 1.7, headers 1.5, the emulator 0.9, and agents and history 1.1. Two changes were kept, with their gains in the profile:

| Change | Before | After |
| --- | --- | --- |
| The receiver holds a pointer to its stream's settings, because the nil check of `&r.stream.info` missed the cache | 0.70 | Below 0.1 |
| A busy loop takes its link socket out of epoll: time in `_raw_spin_unlock_irqrestore`, with one runtime processor | 0.94 | 0.27 |

Whole runs did not resolve either gain.
