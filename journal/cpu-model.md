# A CPU model for the simulation

## Problem

On real processes, `79b422b` turned one second without half of the cores into gaps of 5 s and lost messages. No simulated schedule
could show that: every node ran once in 2 ms, worked in no time, and had a socket without a limit.

## Model

A node now sleeps until a deadline or an arrival, and starts at most one iteration in each batch interval unless it has a backlog. An
iteration wakes, reads up to 1 MiB, steps and sends. On a host, each phase waits for its CPU time, so the datagrams leave only when the
step has been paid for. The nodes of a host that have work share its cores equally, and each gets at most one.

The costs come from the fit of real processes at Palomar's peak, 13 + 39 × scale cores, and from [forwarding-cost.md](forwarding-cost.md):

| Work | Cost | Derivation |
| --- | --- | --- |
| Wake-up | 100 µs | A period of 8 ms saves about 40,000 wake-ups a second, and a fifth of 21 cores |
| Control datagram, at each end | 12 µs | The other half of the 13 cores, over an estimated 276,000 datagrams a second |
| Stream packet, at each end | 0.45 µs + 0.3 ns for each byte | 39 cores for 23 million packets a second. The split is an estimate from the profiles |

A packet weight makes each simulated packet count for many, in CPU time, in the socket buffer and in the read limit. So 24 streams on 11
nodes load each node like the peak, and a schedule takes under a second.

| Option | Verdict |
| --- | --- |
| Cores with a run queue | Not built. A host of 11 nodes has about one core, so one iteration would stop all the others |
| The real moderator | Not used: it reads the host's clock. The interval is the one that it reaches under load, 2 ms, or 4 ms for a gateway on a host |
| One event for each datagram | Not built. Datagrams stay in their links until the node reads, which gives the same drops |

The model gives the peak at 0.2 only 12.4 cores, against 21.2 on real processes. I did not trace the difference. The schedules
therefore measure each host's use first, and set its budget from that.

`TestMainJob` went from 46 to 86 s, one run each on a shared machine.

## The collapse

`79b422b`'s data plane with the counters of `fbc21e3`. Palomar's peak at 0.1 with a packet weight of 2 runs on one host that is 66% busy, without
feeds as on real processes. The host loses half of its cores during second 0. Payload in MB, one run:

| Second | Sent | Above normal | Duplicates | Repairs | Detours started | Longest gap that ended, s |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 3,131 | | 0 | 0 | 0 | 0.06 |
| 0 | 2,468 | -21% | 139 | 12 | 6,874 | 0.54 |
| 1 | 5,672 | 81% | 963 | 132 | 105 | 0.95 |
| 2 | 4,492 | 44% | 687 | 50 | 0 | 1.64 |
| 3 | 3,388 | 8% | 129 | 29 | 0 | 0.07 |
| 4 | 3,165 | 1% | 15 | 14 | 0 | 3.51 |

Receivers saw 792 losses, and no socket overflowed. Real processes had 60 to 70% more traffic and gaps of 4.8 s. The five seconds carried 3,533 MB
more than normal. Duplicates were 1,933 MB of that and repairs 237, which may overlap. The rest is presumably the hops of the detours before
the node that discards the duplicate. So the added traffic is detours that run beside their primary paths, and not repairs.

With 85% of the cores lost, 62,024 detours started, the traffic doubled for two seconds with 30 to 32% duplicates and 5 to 9% repairs, and the longest gap was 4.6 s.

Of the first 1,000 overload schedules, that data plane fails 497: 475 lose messages, in 251 a source drops a compliant sender's messages, 144 have more than a
quarter of duplicates, and 82 a late gap. These runs never set the node-wide shortage that drops feeds.

## Lasting overload

A load of 1.25 times a host's measured use need not be an overload, because longer iterations save the wake-ups. So the priority test defines what
a host can carry as its packets without feeds, and a quarter of its other work. Before the redesign, 1, 2, 10 and 2 of 24 streams kept every promise. A gateway with two thirds
of its CPU time kept 0 of 20 as a source, and 3 as a receiver.

## What the tick hid

A link test on a circuit of 0.6 Mbit/s failed at once. With the tick, it also failed for 8 of 16 start times, and the committed one happened to pass. One packet is
a queue of 19 ms there, which counted as congestion, and trials of 80 ms overshot the capacity by a third. Both limits now scale with a packet's time. All 16
start times then measure within 4% of the capacity, and one still delays the stream by 130 ms.
