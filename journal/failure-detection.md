# Failure detection, the gap, and the baseline

## Problem

The gap is detection time + the detour's round trip + packet spacing. On a shared host a healthy
neighbour is silent for over 40 ms, so one timeout is either slow or often wrong.

## Options

| Option | Result |
| --- | --- |
| One fixed timeout of 50 ms | Not built. Event loops were 61 to 70 ms late in Palomar runs that kept every promise, so it would have failed over falsely in them. |
| Suspect at 24 ms and start the detour on idle capacity; declare the link down at 100 ms | Built. Those runs had 16 to 321 false suspicions and no false failover. |
| Add 4 ms for each false suspicion, decaying by 2 ms a second | Built with it, so not measured by itself. I preferred it to a multiple of the longest silence, which lets one stall lengthen the next real gap. |
| Add twice the node's own latest stall, for 500 ms (`26eb29a`, with a deeper pacer after a late wake-up) | At scale 0.2, alternating with `baseline`: 5,549 to 11,196 false suspicions against 11,655 to 21,332. All six runs still collapsed. |
| Flood a suspicion, so that a detour's origin pushes and half the round trip is saved | Not built. Each false suspicion would start every detour around two nodes. |

That leaves the detour as most of the gap. The planner's first plans gave 126 ms on the small network
in simulation; [shorter detours](short-detours.md) give 101 to 105 ms on real processes. The goal of
80 ms needs detours of 24 ms, and the planner's best there was 26.

## Baseline

The tag `baseline` is `f6111d5`. Palomar's peak at scale 0.1 on 32 cores, three runs: gaps of 161.8, 157.8
and 156.7 ms, 15.7 to 17.5 cores, at most 196 MiB a node, no violation and no false failover.

It is the first commit that I saw hold that run, and it already has most of the
[speed work](forwarding-cost.md). Four runs of earlier commits at 0.1 all had violations (gaps of 289 ms,
457 ms, 5 s and 20 s), on virtual machines whose host withheld CPU time. Comparisons with unoptimized
code use `4775c7e`.

## Overload

Scale 0.2 held once, with a prototype. All 17 later runs of the whole workload failed, most by collapse.

| Guess | Trial | Result |
| --- | --- | --- |
| Gateways wake too often | An 8 ms period for gateways | Collapsed (one run) |
| Nice 8 starves the busy source gateways | That, and nice 3 | Collapsed; lateness fell from 966 to 261 ms (one run) |
| Runtime threads | That, and one processor | Collapsed (one run) |
| Logs that grow: page allocation was 1% of a steady profile and 11% in a collapse | Relays keep 450 ms instead of 3 s, and fetch older packets from the source (`ec06507`) | At 0.1 the largest node fell from 193 to 78 MiB, with no change in CPU or gap. At 0.2, two of nine runs no longer collapsed, but had violations |
| Touching and freeing memory before the run stalls the guest ([seen on several hosts](multiple-hosts.md)) | Removed (`e8c1486` added it, `9d7ef94` removed it) | No difference at 0.2 in three alternating runs. The two failed runs at 0.1 were the first two on a fresh machine, so cold memory may have had a part in them; I did not separate that from the host's other tenants |

The steady profile at 0.2 has 19% idle, 21% cipher, and a long tail of cache misses: a stream has 0.7
packets a tick, so nearly every packet finds its state cold. In a collapse, sealing doubles to 22%, probably
because backlogs and repairs are read from cold memory. The backbone also carries about 12 Gbit/s at scale
0.1, where 8 was expected; short detours and re-protection generations both add traffic.

## From 155 to 100 ms

Each row is Palomar's peak at 0.2 with the busiest relay killed, unless it says otherwise.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| The replays of short detours left a 10 ms queue on each hop, ahead of the first packets of long ones | Lend idle capacity for one loop period at a time | 124 ms in simulation | 108 |
| Each hop of a detour waits for a tick, twice, and paths have up to 21 hops | Relays at 2 ms, not 4 | 125, 143, 153 | 110 to 122 in five runs |
| The planner counted only 6 of a slow stream's 26 ms of spacing | It counts 14 | 122 ms, computed from the plans | 110 |
| Leaving a path that is faster than the primary is a gap too. That probably explains the 175 ms at the return to the base plan | The planner prices it, with 3 ms for each hop | 96 ms, computed | 72 |
| The same after a false suspicion, when the primary has a backlog | A lagging parent waits for five times its lag | [Below](#the-wait-for-a-lagging-parent-by-itself) | |
| Bypasses were new trees, and took the machine's last cores | [They prefer active arcs](reprotection.md) | 65 Gbit/s on the links | 56 |

I computed again, from the plans, what flooding a suspicion to the detours' origins would save: 18 ms of the worst case for the
busiest relay. But an origin does not know where to rewind to, and each 10 ms too many delays the first useful packet by nearly
as much. It is not built.

## Jitter

The timeouts as built variants, on the small network. The quiet figures and the noisy ones are from different machines. The noisy
one had gaps of 26 to 46 ms without a fault.

| Timeout | Quiet, ms | Noisy, ms | Palomar on the noisy machine |
| --- | --- | --- | --- |
| Down after a fixed 50 ms, no suspicion | | 125 | 1,495 false failovers |
| Suspect after a fixed 24 ms | 94 | 98 | 240 and 704 |
| Suspect after a fixed 16 ms, at a 1 ms period | 81 | | |
| Twice the longest silence of the last seconds, without a limit | | 158 | 51 |
| The same, limited to 24 ms | | 117 | 641 |

None is best everywhere, so the timeout has two time scales. Three times the jitter of the last seconds, from 14 to 24 ms, makes a
quiet link fast. Twice a stall, forgotten within a second, stops the suspicions in an overload without lengthening a later gap.

At first every silence counted as a stall. In wide schedule 4067, a cut of 58 ms raised the timeout to 100 ms, and the next cut, 166 ms later,
caused a gap of 306 ms on a long detour over full links. A stall loses no datagram and a cut does, so the peer's counter tells them apart.
The predicted gap allows for those 100 ms, so it was too low for that plan. It counts neither the nodes' own time nor their queues on a detour.
A real stall just before such a cut could therefore still exceed 300 ms. No schedule has shown that.
With it and the new plans, the small network has 84 to 88 ms, where `baseline` has 94 to 96 on the same machine. The goal of 80
is missed: the shortest detours that the topology allows have a round trip of 53 ms, and each hop waits for a 2 ms tick.

## Cheap false suspicions

The detour of a false suspicion lasted for a trial of at least 50 ms, although the primary had lost nothing. It now ends with the
suspicion unless it is ahead (`3494b8b`), and the cancellation usually overtakes its packets. At about 130 suspicions a second,
packets on such detours fell from 430,000 to 900,000 a second to 50,000 to 170,000.

That made a shorter timeout affordable. The small network's longest gap, one run each on one machine:

| Loop period | Three times the jitter, from 14 ms | Twice, from 11 ms |
| --- | --- | --- |
| 2 ms | 86 | 82 |
| 1 ms | 81 | 76 |
| 0.5 ms | | 80 |

I kept twice the jitter from 12 ms, and 1 ms where each node has a core. On a loaded host that timeout has 39 false suspicions a second
in place of 16. The 1 ms period took the comparison with SRT from 5.4 to 6.1 times down to 4.6 to 5.2, so a network of under four
relays, whose paths have few hops, keeps 2 ms.

## The wait for a lagging parent, by itself

In simulation, with `19dfa93` and with its former rule. The gap on reversion, in ms:

| The recovered parent | Before | After |
| --- | --- | --- |
| Lags by 90, 120 or 150 ms for about half a second | 72, 102, 2 | 72, 2, 2 |
| Drains a backlog of 80 or 95 ms at its guarantee | 2, 2 | 18, 32 |

It removes a long gap and allows short ones, because a 50 ms trial can mistake a slowly shrinking lag for a steady one.
On real processes, with the busiest relay throttled, two runs of each showed no difference.

The short ones were a defect. A backlog that drains at its guarantee shrinks by about one packet in twelve, and the trial took one in
sixteen, plus one, as steady. With one in 32 (`756968a`), the gaps of 20 simulated combinations of delay and pause fell from 2 to 38 ms to 2 ms.

## An advertised interval

One hello interval cannot serve both a short gap and a cheap idle relay. Each end now advertises 3, 8 or 24 ms, and the timeout is two
intervals plus the jitter: 6 ms on a quiet link, down from 12. The small network's gap fell from 77 to 24 ms together with standby feeds
and new plans, so this accounts for at most 6 of those 53 ms.

I first planned only two intervals. But the reverse direction of a used link would then go down after four lost hellos, or a stall of
76 ms, and take the streams with it. So 24 ms needs the consent of both ends, which a loss or an overload withdraws.
