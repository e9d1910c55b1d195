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
