# Short detours

## Problem

The delivery gap is the detection time plus the longest detour's round trip, over all streams. Priced
for capacity alone, the longest detour at scale 1 is 74 ms one way on Palomar and 58 ms on the small
network. The simulation showed a 126 ms gap on the small one with the first planner.

## Options

Longest detour in ms at scale 1. A range is over several seeds.

| Cost of a long detour | Small | Palomar | Remark |
| --- | --- | --- | --- |
| None | 58 | 74 | |
| Multiply the whole price by the summed excess over 25 ms (80c6d4f, removed in 6ea6984) | 34 | 33 | One costly arc scales the penalty, so the plan spends any other arc |
| Add a quadratic penalty for each detour, in units of the median price | 31 to 37 | 29 to 35 | The range is over three weights; cost266 at 1.85 refused 7 to 13% |
| Cubic, counting hops and packet spacing, with four restarts | 35 | 25 | A sum trades one long detour for several shorter ones |
| Penalize the longest detour, with up to 64 restarts (26f4981) | 26 | 26 | cost266 at 1.95 refused 3.8% |
| The same, fading with the square of median over peak utilization | 29 to 31 | 26 | cost266 at 1.95 refused 0.2 to 0.7% |

No weight or number of restarts got the small network below 26 ms.

## Choice

The last row. Where a few arcs are far busier than the rest, short detours use up the bottleneck, and
25 ms is mostly out of reach there anyway. Against no preference at all, it costs nothing on Palomar
at 0.80 (0.23% against 0.46% refused), because defragmentation lengthens some detours when the network
fills: the longest is then 56 ms. On cost266 at 1.85 it costs 4.35% against 1.72%. The fading costs
the small network 3 to 5 ms.

## With the region search

An exhaustive search of all plans for the small peak (`exact.py` in a72181f) gives 26.3 ms for stream
s2 and 26.0 for s0 and s6, whatever the capacity. So 24 ms is impossible in this plan format.

| Change, each against the sweep's own baseline | Small | Palomar |
| --- | --- | --- |
| Region search | 31.6 to 26.7 | None |
| Extra work while a detour is too long | None | 26.4 to 24.9 |
| Twice the weight of delay in every path search | 27.2 to 26.5 | None |
| Preferred recovery time 55 ms instead of 58 | None | 24.9 to 23.5 |
| 52 ms | 27.2 to 30.2 | 24.9 to 23.3 |

At 52 ms, early streams probably spend the capacity that a later one needs. We chose 56. The reference
peaks now give 26.4 and 23.5 ms.

## With standby feeds

A [standby feed](standby-feeds.md) hides a detour's round trip, so the gap is now mostly the delay that the detour adds. The penalty
has three terms: that delay, the round trip (for when a feed is dropped), and each path's excess over the shortest.
Palomar's peak at scale 1, in ms, as median and maximum over the streams. The backbone's reserved share was 61% in every row.

| Penalty | Longest path | Added by a detour | Longest detour | Expected gap |
| --- | --- | --- | --- | --- |
| The round trip, about as before | 39, 74 | 24, 37 | 21, 24 | 34, 45 |
| The added delay, for a gap of 25 ms; the round trip at 0.4 of the weight | 38, 66 | 17, 23 | 23, 29 | 24, 34 |
| The same, and paths above the shortest plus 20 ms | 37, 53 | 17, 22 | 23, 28 | 24, 34 |
| The same, with three times the price | 37, 53 | 17, 27 | 23, 34 | 24, 38 |
| A preferred gap of 22 ms | 37, 52 | 16, 22 | 23, 31 | 22, 29 |
| Of 19 ms, with lower weights for the other two | 37, 57 | 14, 23 | 23, 37 | 21, 29 |
| Of 22 ms, with the round trip at full weight from 60 ms | 37, 51 | 15, 22 | 22, 26 | 22, 32 |

The last row also takes the small network's longest detour from 38 ms back to 27, so I kept it. From 58 ms it was no better.
Palomar's longest detour is 26.4 ms, so the test's limit for it rose from 26 to 28, beside a new limit on the gap.
I expected a higher price to help. It does not: the search, not the price, limits the worst stream.

The refusals on an intercontinental ring were not a weakness of the search. With receivers all round a ring, each relay has one backup
parent, so the primary tree must go all the way round in one direction. The default limit is now only a preference.

The new terms made planning 24% slower than `c0872c7`, because more streams got the extra work for an excess. That work now starts
at an excess of 3 ms, not 1. The longest expected gap stayed at 30 ms, and the CPU time of the peak was 2.4 and 2.8 s against 2.4.

## Busy hosts and the lead of a feed

Under load a hop takes about 3 ms in each direction, and the detours had up to ten. The recovery term and every path search now count that.
The figures are means over four seeds of the longest value in Palomar's peak. The round trip counts 2.5 ms a hop.

| Change, each added to the one before | Round trip, ms | Expected gap, ms | Small network's gap, ms |
| --- | --- | --- | --- |
| Before | 90 | 33 | 23.9 |
| 3 ms a hop and a preferred 60 ms, with a maximum of its own beside that of the gap | 75 | 34 | 28.3 |
| A preferred 72 ms, which the small network can reach | 78 | 33 | 23.9 |
| Three times the extra work for an excess | 70 | 28 | 23.9 |
| Eight times | 69 | 26 | 23.9 |
| Twice the restarts as well (not kept) | 69 | 26 | 23.9 |

The worst streams were the largest trees, whose search ended early. The extra work adds 20% to the planning of Palomar's peak and 67% on cost266. It is off above 150 relays.

The simulation then showed 38 ms for a stream whose expected gap was 25.6. A feed reached `far` 12 ms before its primary path did, so all nodes below it were that far ahead of their detours.
With the lead in the estimate, the same plans had 37.6 ms. With it in the planner they have 29.8, and with a preferred gap of 18 ms 28.1.

All five workloads need the same backbone as before. On a network of seven relays that is filled to the last stream without defragmentation, 13 capacities admitted 333 streams in place of 337.

## The limit on idle hosts, again

With only the busy round trip in the penalty, a detour of two long hops was free, and the small network's longest rose from 26.4 to 28.3 ms.
I tried a penalty that takes the larger excess of the busy round trip and of the idle one. The latter decides only for detours of up to three hops.

| Preferred idle round trip | Small: longest detour, ms | Palomar: longest gap, ms | Mean gap, ms | Mean hops of a detour |
| --- | --- | --- | --- | --- |
| None | 28.3 in three seeds | 28.2, 29.8, 29.1 | 22.03 | 3.08 |
| 60 ms | 30.2 in three | 25.9, 29.8, 29.1 | 22.03 | 3.08 |
| 58 ms | 26.4 in one of six, and 28.0 to 30.2 | | | |
| **56 ms**, as with the region search | 26.4 in five of six, and 29.2 | 28.5, 26.8, 27.5 | 22.04 | 3.09 |

The small network is nearly full, so which stream gets the short links decides the result. Palomar's peak still needs a backbone scale of 0.80:
it refuses 0.23% there and 1.13% at 0.79, against 0.46% and 1.53%. I did not run the other four workloads again.

**Not kept.** With the new plans, `TestCatchUpAfterAPartitionNeitherPausesNorDelaysOthers` has a pause of 304 ms at seed 3, and `TestPrioritiesUnderASevereOverloadOfOneNode` fails.
Both pass without the change. I did not find out whether the plans are worse or only expose faults of the nodes. The limit of 28 ms stays in the test, marked as a known bug.
