# Defragmentation

## Problem

Before a refusal, admission adds the closest plan to a copy of the ledger, which overbooks it, and
plans some holders of the overbooked arc again. The first version tried the 12 fastest holders. On
janos-us at scale 1.71 it still refused 3.4% of demand. Of the many streams on the blocking arc only
about five did not need it, and they were not the fastest.

## Options

| Change | Refused demand |
| --- | --- |
| Skip a holder if a graph traversal proves that it cannot leave the arc, take the rest in random order, and allow 8 moves | janos-us at 1.71: 3.4% to 0.77% |
| Also try plans that avoid each link that has blocked so far. Palomar's tightest cut has four arcs, and the movable stream may be on any | Palomar at 0.79: 2.11% to 1.28% |
| Favor high rates in the random order | germany50 at 1.37: 0.67 to 1.50%, against 0.67 to 1.97%. Within the noise, so not kept |
| Fewer trials on large graphs | A refusal at 300 relays took about 2 s of CPU; the slowest request of a 1,000-stream run now takes 0.8 s |

Together they lower the backbone needed by 3 to 9% (docs/operating/planning.md).

## Large graphs

Each closest plan costs one planner run and its own round of trials. Their number is now 400 divided
by the relay count, from one to four, so nothing changes up to 100 relays. At 300 relays, on 32 cores:

    go test ./test/admission -bench Growth -benchtime 1x -args -seed 12

| Closest plans | Requests/s | Refused, of 4,000 | 99th percentile in s |
| --- | --- | --- | --- |
| 4 (15bec76) | 120, 143, 141 | 365, 342, 368 | 9.3, 7.1, 6.6 |
| 2 | 163, 170 | 353, 362 | 5.2, 4.8 |
| 1 (kept) | 204, 211, 208 | 351, 347, 361 | 3.1, 3.0, 3.0 |

An earlier run with four plans gave 75 on a noisy host, so compare only within this table. The
benchmark counts refused requests, not refused demand, and only this seed was measured.

## Chained moves

On cost266 a holder can often leave only if a third stream moves first (region-search.md). The
holder is now planned with the blocking arc overbooked far beyond any other. Its closest plan then
shows where it needs room, and one more level of moves makes that room. Dependent moves are committed
in separate batches, because an old generation holds its capacity until it retires.

| Change | Refused demand in percent |
| --- | --- |
| Chains | cost266 at 1.80: 2.2 to 1.2 |
| 100 trials instead of 48 (now 160 for all closest plans together) | Hard seeds: 2.9 to 2.3 |
| 400 trials instead of 160 | No gain |
| 11 trials instead of 4 at 300 relays (now 5) | 2.3 to 0.6. But through the API, a network that refuses 340 requests did 108 a second with 8 trials and 170 with 3 |
| Trials that only edit the holder's plan (a72181f, removed in 003f778) | Six cost266 workloads: 2.2 to 4.2 |
| Trials without the final restarts (kept) | No loss |

A test exposed an older defect. Further closest plans were found with the blocking link removed, so
a hitless one could be invalid on the full graph. Streams moved, and the request was still refused.
They now come from an overbooked ledger. In 36,000 random requests, no refused one moved a stream.

## What is left

A replay against the cuts alone, refusing only what does not fit, refuses 1.25% of cost266 at 1.79
and 1.26% of Palomar's day at 0.87. So those two goals need luck, or the refusal of small requests
that fit. The planner refuses 1.25% and 1.05%.

## An arc narrower than the request

A live test sometimes saw a refusal where two moves would have made room. It needed both holders on one relay, which
only parallel planning produced. All four closest plans then used an arc that could never fit the request, because blocking an arc
with its own capacity is a small penalty for a stream above that capacity. The block is now ten times larger. The results on the
reference workloads did not change.

## The cost of a refusal

I expected the planner's trials to dominate the 372 refusals of growth seed 12, replayed one at a time. There were almost
none, because the saturated cut already excluded each holder. CPU time of one refusal, in ms:

| Part | Before | After | Change |
| --- | --- | --- | --- |
| Examining up to 500 holders | 127 | 27 | Follow only the detours of the one failure, in place of computing all of a holder's reservations, and read the ledger once for all holders |
| The search for the highest rate | 92 | 27 | Probe first the rate that fills the cut. If it fits, nothing higher can |
| The whole refusal | 263 | 83 | |

All plans, moves and highest rates were the same, and so were the reports of `treecast plan` on the five reference workloads.
The first plan is still made for a request that a cut has refused, because defragmentation and the explanation start from it.

## Two full cuts at once

Seed 186738 refused 1.26% of Palomar's peak at 1.10 times its bound. Its last requests crossed two full cuts. Each further closest
plan avoided the first shortfall, which moves could clear, so all four used the same arc of the other cut.

| The next closest plan avoids | Seed 186738 | 32 seeds at 1.06: mean refused, seeds above 1% |
| --- | --- | --- |
| The first shortfall | 1.26% | 1.25%, 18 |
| All shortfalls (`90dcf5d`) | 0 | 0.82%, 8 |
| The one that could not be cleared (kept, `9d4461c`) | 0 | 0.94%, 12 |

Avoiding all of them failed two tests on a cut of few arcs. Before the change, 2 of 96 random seeds refused over 1% at 1.105.
After it, 96 new ones refused nothing at 1.10. The reference workloads did not change.
