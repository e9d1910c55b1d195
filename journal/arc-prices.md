# Arc prices

## Problem

The first planner, with the prototype's prices, refused 5.1% of janos-us at scale 1.75, where the
bound is 1.63, with only 28% of the backbone reserved. All 18 refusals named one arc. Listing that
arc's holders showed streams that did not need it, mostly early ones, admitted while it was cheap.

## Tried before defragmentation worked

Refused demand in percent, with no preference for short detours.

| Change | cost266 at 1.95 | janos-us at 1.72 |
| --- | --- | --- |
| None | 4.60 | 3.64 |
| Delay price 0.02 instead of 0.2 | 3.44 | 3.57 |
| Eight more restarts, at 3 to 4 times the CPU | 2.18 | 3.26 |
| Exponent 14 instead of 8 | 1.19 | 2.39 |
| Thin links priced by the square of their thinness | 5.88 | 4.31 |

The guess that the search was too weak was mostly wrong: 30 restarts removed one of five needless
holders on janos-us. A higher exponent helped sparse backbones and hurt Palomar (2.25% to 2.99% at
0.78 with exponent 16).

So we made prices steep only while the network is young: each arc is priced against the busiest one
as if all loads had grown until that one is full (`minPeakUtilization`). With defragmentation, that
took Palomar at 0.79 from 2.44% to 2.11%, germany50 at 1.37 from 2.24% to 0.47%, and cost266 at 1.79
from 5.62% to 4.70%.

## Each part by itself, in the final planner

| Variant | Palomar 0.80 | germany50 1.37 | cost266 1.85 | cost266 1.92 | cost266, seed 202, 1.79 | Longest detour in ms at scale 1: small, Palomar |
| --- | --- | --- | --- | --- | --- | --- |
| As shipped | 0.23 | 1.36 | 4.35 | 0.43 | 1.71 | 31, 26 |
| No projection | 0.46 | 1.14 | 2.48 | 0 | 0 | 32, 34 |
| Exponent 12 | 0.23 | 1.14 | 3.32 | 1.06 | 0 | 42, 29 |
| No lookahead | 0.23 | 2.65 | 8.68 | 7.15 | 4.79 | 31, 26 |

janos-us at 1.71 refuses 0.77% in every variant.

The projection's gain in capacity did not survive this check: it is no better, and on cost266 it is
worse. The earlier figures were probably noise, since changing only the random seeds moves germany50
at 1.37 between 0.67% and 1.97%. It stays because the detour weights were set with it and Palomar's
longest detour is 8 ms shorter, and the gap matters more. Removing it and setting those weights
again, over several seeds, is the next experiment. Only the lookahead is clearly outside the noise.

## With the region search

Means of three sets of planner seeds (a72181f, removed in 003f778). "Hard" is defined in
region-search.md, and its noise is about 0.4.

| Variant | Hard, % refused | Longest detour in ms: small, Palomar |
| --- | --- | --- |
| Unchanged prices | 2.9 | 27, 25 |
| No projection | 2.1 | 29, 27 |
| Exponent 14 | 3.1 | 27, 25 |
| A second, steeper term for the busiest arcs | 2.7 | 34, 27 |
| A higher primary price where two failures bind an arc | 2.6 | 31, 25 |
| A steeper spare price | 2.6 | 27, 26 |
| Detour preference scaled by the spread of link capacities | 2.1 | 26, 25 |
| Delay price 0.04 instead of 0.2, and a lower floor of the typical price | 2.1 | 27, 25 |

We kept the last (as 0.05), which adds no code: on a young network the delay price outweighed the load
price. The projection stays for its shorter detours.

## Smaller primary trees

Palomar's primary trees carried 97 Gbit/s of payload between relays at scale 1 (114 reserved), against
the prototype's 80. With no preference for short detours they carry 89, so that is half the difference.

| Change | Gbit/s | Cost |
| --- | --- | --- |
| Twice the load price for primary arcs | 92 | The small peak's longest detour rises to 32 ms |
| Four typical prices for each primary arc | 84 | Palomar's rises by about 2 ms |
| Two, fading to none as the busiest arc fills (kept) | 90 | Within the noise |
