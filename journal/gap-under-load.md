# The gap at a relay's death under load

## Problem

`full-rate` had gaps of 100 to 300 ms, where an idle network has 22 to 34. The limit is about 15 ms plus the packet spacing: 6 ms of silence, and the delay that the best detour adds.

Every node logged each suspicion, subscription and first packet with the host's clock. These are the parts of the longest gaps in one run on each of two machines, in ms.
On the slow one the nodes took 25 of 32 cores with batches of 8 ms. On the fast one they took 22 with batches of 2 ms.

| Part | Slow machine | Fast machine, 99th percentile |
| --- | --- | --- |
| Detection, with the link's delay | 36 to 48 | 19 to 22 |
| Subscription, over 4 to 8 hops | 25 to 40 | Not traced |
| Replay over the same hops | 35 to 55 | Not traced |
| Gaps at 50, 90, 99 and 100% of the receivers | 58, 100, 133, 156 | 21, 46, 66, 75 |
| Longest gap without a fault | 108 | 33 |
| A relay's time: computing, sending, waiting for a core, idle | 15%, 8%, 28%, 49% | Not recorded |

The last receivers were behind the longest detours. On the slow machine a gap also grows without a fault, by 5 to 25 ms at each hop. A relay that has a backlog uses up its time slice, and then waits for a core in the middle of an iteration.

## Options

One run each, unless a cell has several. No row had more than 2% steal time.

| Change | Machine | Longest gap, ms | Kept |
| --- | --- | --- | --- |
| [Plans with fewer hops](short-detours.md#busy-hosts-and-the-lead-of-a-feed), no feeds | Fast | 74, 75, 69, 74, 68, with the variants below | Yes |
| Also the feeds that are worth over 50 ms: 6 Gbit/s and 1.2 cores more | Fast | 76; 52 at the 99th percentile | No |
| Those worth over 38 ms: 11 Gbit/s and 2.4 cores more | Fast | 52; 45 at the 99th percentile | Yes |
| All feeds whatever the contention, with 25 streams | Slow | 36, against 43 | No: with 400 they [fill the host](feeds-fill-a-shared-host.md) |
| Batches of 2 ms for 60 ms after a detour's subscription | Slow | 210, against 145 and 192 | No: false suspicions start it too |
| Relays at 4 ms at most, whatever their neighbours' load | Slow | 160, with late delivery on 27 cores | No |
| A timeout without the term for lag | 10% to 30% steal time | Ten times the false suspicions | No |
| Silence measured from a datagram's arrival in the kernel | Slow | No change, and two to three times the false suspicions | No |
| The timeout ends the sleep between two batches | Slow | Within the noise; at most one batch interval | Yes |
| An overload only after 16 ms of lag, not after one stall | Slow | 175, 227; as many overloaded relays | No |

The veto of a suspicion's detour stays. It needs a mean lag of 16 ms, which no quiet run had.

A second socket, on which subscriptions would wake a sleeping loop, was not built. With feeds a detour pulls over about three hops, so it would save about 3 ms.

## The result

[docs/operating/performance.md](../docs/operating/performance.md#failover-gap) has the runs. The one gap of 52 ms did not recur: on the next machine `full-rate` had 80 and 136 ms at the fault, where `c0872c7` had 82 to 85.
The feeds' CPU time brings the host near the load at which they all stop, which is the probable reason for the spread. With 25 streams the gap is 36 to 41 ms.

These runs alternated on the slow machine, with at most 0.4% steal time. The new build also has restoration and the savings of [cold-memory.md](cold-memory.md).

| Case | `e7b4f00e`, ms | New, ms |
| --- | --- | --- |
| `peak` | 189, 218, 196 | 187, 164, 127 |
| `full-rate` | 151, 173, 178, 147, 168 | 145, 238, 189, 132, 202 |
| The same at the 99th percentile of the receivers | 120, 150, 152, 127, 138 | 118, 190, 131, 89, 149 |
| `cpu-loss`, from 1 s after the shortage | 561, 3,283, 2,308 | 955, 785, 802 (with tracing) |
| Its false failovers | 21, 76, 70 | 129, 111, 53 |

`full-rate` gains nothing there, and its worst runs are worse. Nearly all its relays batch for 8 ms, and no feed flows.

## What stands in the way

- **CPU time.** With 55 streams and equal traffic, `c0872c7` takes 17.8 cores and this build 21.5 to 22.9. The kernel's share is the same.
  The rest is spread over [a hundred functions](cold-memory.md) that each start cold. A slow machine therefore cannot afford short batches or any feed in `full-rate`, and `c0872c7` is faster there.
  That release's emulator also gave a late node a higher priority, which a real node lacks.
- **Stalls.** Even at 25 streams and 0.2% steal time, some node waits 14 to 28 ms about once a second. That is the gap without a fault.
- **The detours' delay.** The plans' expected gap is 28 ms, and the simulation has 30.

## False suspicions and batches

The nodes changed variants together every 1.5 or 2 s within one run of `full-rate`, on 30 slow cores. The gap is the longest in each 100 ms, without a fault. No feed flowed.

| Relay and gateway intervals, ms | Variant | Cores of relays; gateways | False suspicions at relays, a second | Gap: median, 90%, longest, ms |
| --- | --- | --- | --- | --- |
| 8 and 8 | | 11.4; 11.0 | 1 | 55, 68, 75 |
| 4 and 8 | | 12.8; 11.2 | 78 | 50, 73, 105 |
| 2 and 8 | | 14.0; 10.9 | 269 | 56, 91, 118 |
| 2 and 8 | Gateways at four phases | 15.1; 11.5 | 462 | 82, 109, 149 |
| 2 and 4 | | 14.5; 12.9 | 331 | 96, 174, 208 |
| 2 and 4 | No detour on suspicion | 13.6; 12.5 | 331 | 60, 73, 93 |
| By the node's own lag | | 13.9; 11.6 | 249 | 66, 91, 124 |
| | Jitter counts up to 6 ms plus 4 times the mean lag | 13.7; 11.5 | 94 | 59, 77, 96 |
| | 8 times | 13.5; 11.7 | 49 | 64, 84, 109 |
| | 16 times | 13.7; 11.7 | 9 | 62, 73, 93 |

So short batches failed on a full host through their short timeouts: false suspicions added up to 8% of traffic, which caused more silences.
Jitter now counts up to 12 times the mean lag. A fixed limit of 16 ms would add about 6 ms to the detection on a host that has time.

Without the rule that an overload lengthens the neighbours' batches, `full-rate` had 101 to 114 ms at the 99th percentile on that machine, against 117 to 155.
But `peak` was worse, and so were the simulated overloads of one node. The rule now needs a mean lag of 4 ms or a deferred stream, so one stall does not start it.

Two designs were not built:

- **A neighbour of the dead relay wakes the stopped feeds that protect against it.** In the traces of the 14 longest gaps, that would have saved 12 to 35 ms of most. But one detour passed no such neighbour, so the longest gap would only fall from 76 to 68 ms.
- **An ICMP error as a sign of death.** It would shorten only the crash of a process, which is the benchmark's fault, and not a dead host or a cut.

## Feeds on a quiet, fast machine

Alternating runs with at most 0.1% steal time, on a build with the changes above. Each cell has the longest gaps of three runs, in ms.

| Feeds that a node keeps while it waits for a core | `full-rate` | `peak` | Cores |
| --- | --- | --- | --- |
| Those worth over 38 ms (kept) | 61, 89, 80 | 94, 90, 104 | 24.6 to 27.1 |
| Those worth over 51 ms | 80, 70, 134 | 102, 87, 83 | 24.3 to 26.5 |
| None | 81, 114, 82 | 150, 94, 91 | 23.3 to 25.9 |
| `c0872c7` | 76, 78, 79 | 93, 96, 93 | 17.9 to 20.2 |

On another machine, feeds that returned within 1 s in place of 10 gave 95 to 144 ms, and also yielding them only at a mean lag of 4 ms gave 85 to 216 ms. Neither was kept.

## Where the time goes at `67295a77`

| Alternating, ms | `9313eee6` | `67295a77` |
| --- | --- | --- |
| `peak` | 97, 107, 89 | 160, 84, 83 |
| `full-rate` | 178 (5.4% steal time), 96, 74 | 141, 88, 54 |
| `cpu-loss`, from 1 s after the shortage | 492, 345, 126 | 1,381, 222, 193 |

The medians are lower and the worst quiet runs higher. In the two slow runs of the new build, the detection took 60 and 41 ms at the 99th percentile, so the longer limit on jitter may have a part. They were not traced.
`silent` took 0.59 to 0.60 of the cores of `dbaeebd`, which had 10.9 to 11.5.

One more run of `full-rate`:

| Phase, ms | Half of the receivers | 90% | 99% | The last | The limit |
| --- | --- | --- | --- | --- | --- |
| Gap at the relay's death | 25 | 38 | 55 | 84 | About 15, plus the packet spacing |

| Percent of the time at the fault | Computing | Sending | Waiting for a core | Idle |
| --- | --- | --- | --- | --- |
| Relays | 16 | 8 | 23 | 54 |
| The busiest relay | 26 | 20 | 31 | 23 |
| Gateways | 8 | 0.4 | 38 | 54 |

In a traced run with 70 streams, the last receivers were behind detours of three to seven hops without a feed: 22 to 30 ms of detection, about 20 of subscription and 25 of replay.
The same code reaches 25 to 33 ms with 25 streams, where most feeds flow. What stands in the way is the CPU time for those feeds, and for a wait for a core below 1 ms.

These runs alternated on the slow machine, with 0.6% to 2.5% steal time:

| Case | `9313eee6` | `141bd72b` |
| --- | --- | --- |
| `peak`: longest gap, ms | 283, 293, both with violations | 165, 282 |
| `full-rate`: longest gap, ms | 202, 159 | 156, and 176 with violations |
| `relay --output-gbps 30 --streams 3500`: 99th percentile of the latency, ms | 8.2, 9.0, 7.9 | 10.0, 8.0, 19.6 |

The narrower rule for long batches may be the cause of the last row's worse runs. Neither it nor the limit on jitter was measured alone at a fault.
Its threshold is 4 ms because 8 and 16 ms failed seed 153 of the priority schedules.
