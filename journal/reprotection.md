# Re-protection after a failure

## Problem

After a failure, streams run on their detours with no further protection. Within 10 s they should
cover a second failure wherever topology and capacity allow, and say exactly what is left exposed.

## The base generation keeps running

The base could be removed from the nodes' tables while its bypass runs, which would save its
traffic. Then a return needs a manager: if the relay came back with no quorum, a site would be left
with one home although both are up, and the next single failure would break P3. So the base stays
installed, and its detours count as load. I did not build the other variant.

## Which ledger a bypass is planned on

Palomar's peak at scale 1, 10 s after the busiest relay (397 streams) died. An exposure is a pair of
a stream and a listed failure. CPU times are from a loaded 2-core machine, so only roughly comparable.

| Ledger | Bypasses | Exposures | First round of planning |
| --- | --- | --- | --- |
| No re-protection | 0 | 7,918 | |
| A: active detours are load, and every second failure must fit | 86 | 6,417 | 27 s |
| B: as A, but arcs that are already overbooked only cost the most | 302 | 3,438 | 17 s |
| C: as A, but every arc with an active detour only costs the most | 295 | 3,626 | 13 s |
| A, with three times the capacity | 397 | 885 | 8 s |

A was the obvious design (6a62fce, replaced in b8f8b98). It fails because the backbone cannot cover
some pairs of failures at all: with `den` down, `bil:far` lacked over 230 Mbit/s if `slc` failed too.
Each stream with a receiver behind that cut got no bypass, and so stayed exposed to all its other
second failures as well. Refusals are also the planner's slowest case.

B and C differ by 5%. C has one rule less, so I chose it. Both still enforce I3. Their cost is that
more streams have an uncovered detour (156 against 17), which the exposures above already count.

## Retries

At first a stream without a bypass tried again after 2, 4 and 8 s. With A those retries took 25 s of
CPU and added no bypass; with C they added 2. A retry now needs a release of capacity since the last
attempt.

## Exposure is computed on read

It is derived from the committed plans, outage and uncovered arcs, so it cannot go out of date. Only
failures on a receiver's current path can cut it off, so each receiver needs about 20 short walks.
That is still 0.2 s for 400 streams during an outage, and status pages poll, so each stream caches
its last result.

## Whether capacity forbids the rest

With `den` down, 103 of 397 streams got no bypass, and its drain left 54 blocked. `treecast plan` on the
topology without `den`, with `allow_exposed` on each create, gives a cut bound of 1.10: if `smf` fails too,
the links into `sfo` cannot carry its streams. So full protection of every stream is impossible. But a new
admission there refuses only 38 streams, and nearly all missing bypasses lacked capacity into `sfo` or `sea`
alone. One receiver behind such a cut cost all the others their protection.

Exposures are summed over streams, and over receivers. Load is the reserved rate on all arcs that carry
traffic. The switches are in 16e2d7d, and were removed in 8326c8a. All rows use that commit's planner.

| Bypass | Bypasses | Exposures | By receiver | Load, Gbit/s |
| --- | --- | --- | --- | --- |
| None | 0 | 7,607 | 70,673 | 312 |
| Complete, or none | 294 | 3,950 | 25,516 | 368 |
| The base, with the affected receivers pruned and grafted again (not kept) | 297 | 3,773 | 24,166 | 360 |
| Without the detours that do not fit | 345 | 3,625 | 20,343 | 384 |
| Without the receivers behind the full arc | 392 | 3,881 | 19,332 | 385 |
| First the one, then the other (kept) | 395 | 3,529 | 17,358 | 390 |

A partial bypass is marked in its generation, and is planned again after a release of capacity, with the usual backoff.
Only a complete one replaces it then. The comparison of two bypasses assumes that the new one has no uncovered
arcs, so partial ones could otherwise replace each other after every release.

## A bypass is traffic

The last column was a surprise. Half of the added load was on access links: a bypass often fed a site from
its other home. The discount for held arcs applied only to the load price, which is tiny on an idle link.
A bypass now pays a multiple of the typical price for each primary arc that does not carry its stream yet.

| Multiple | Load, Gbit/s | Exposures by receiver | Mean predicted gap, ms |
| --- | --- | --- | --- |
| 0 | 390 | 17,358 | 206 |
| 10 | 352 | 16,899 | 207 |
| 100 (kept) | 341 | 17,176 | 209 |
| 1,000 | 338 | 17,953 | 210 |

## A second failure on a full backbone

`TestFullBackbone` at full rates lost packets of a stream that did not list the cut link as exposed. At a 25th of the
rates it had passed. The same case in simulation failed for 19 of 400 seeds.

| Cause | Fix | Failing seeds |
| --- | --- | --- |
| Recording the second failure made every active detour "one that carries traffic", so the uncovered ones gained a guarantee and overbooked their arcs | An uncovered detour gains it only if it fits | 8 of 400 |
| A new partial bypass left a receiver to the base generation, whose detour was uncovered | A generation is not retired while it is a receiver's only guaranteed path | 1 of 400 |
| The base's detour had just gained its guarantee, and was still 800 ms behind | A bypass is not replaced by one that omits a receiver that it serves | 0 of 1,000 |

## Moving exposed streams

Defragmentation asked for a fully protected plan for each holder, so it could not move a stream that a drain had already exposed.
Allowing exposure cuts the blocked streams in a drain of `den` from 44 to 37. The list of a stream's exposed failures is too coarse
a check for such a move: a relay that is listed for one receiver could newly cut off another. So each receiver is compared.
