# How much work a request gets

## Problem

Eight candidates and three passes of local search take 214 ms a request at 300 relays. The growth
target of 500 requests a second on 32 cores allows about 40.

## Options

The prototype's cheap tier was a plain st-numbering, which needed about twice the capacity on two
sparse backbones. We kept the priced construction for every request and limited the work instead. Work is
counted in visited edges and vertices, so a plan never depends on the machine. A request gets 60,000
units if its first candidate stays below 40% utilization and has short detours, and 300,000 otherwise.
Small networks get the full method within either limit.

Refused demand in percent, and ms of CPU for each request. Topology seed 7, workload seed 17.

| Shape and scale | Limited | Full | Limited, no defragmentation | Full, no defragmentation |
| --- | --- | --- | --- | --- |
| 300 relays, 0.725 | 0.18 (35) | 0 (214) | 0.85 (34) | 0 (230) |
| Ring of 24, 0.61 | 9.77 (11) | 9.77 (12) | 14.86 (3) | 14.86 (3) |
| Ring of 24, 0.71 | 0 (4) | 0 (4) | 2.64 (4) | 2.64 (3) |
| Oceans, 30 relays, 0.62 | 1.32 (15) | 1.11 (18) | 8.77 (6) | 7.25 (7) |
| 1 to 3 homes, 60 relays, 0.56 | 2.04 (27) | 1.68 (87) | 7.88 (11) | 7.66 (18) |
| 1 to 3 homes, 60 relays, 0.58 | 0.39 (19) | 0 (23) | 4.43 (12) | 1.78 (14) |

In that version, the limit cost at most 0.4 points. Without defragmentation it would cost up to 2.7.

## Profile-driven changes

| Finding | Change | Result |
| --- | --- | --- |
| Spare prices were 49% of the time, because a cache of 8 entries for each edge thrashed | One hash table | Palomar: 17.8 to 12.9 ms |
| Each ranking round measured the same reattachments again: 19% at 300 relays | Keep each result until a neighbor is ranked | All of ranking: 24% to 10% |
| The lookahead was 39% at 300 relays, mostly ledger lookups | Price only the tail's failure, once for all its edges | Not measured by itself |

A request that a saturated cut proves infeasible skips the restarts.

Each move of the local search still evaluates the whole solution. An incremental evaluator is the
remaining large gain at 300 relays.

## With the region search

A costly request now gets two candidates and 150,000 units, and 200,000 more while a detour is too
long. Changes in the cost of a plan, at equal work:

| Change | Result |
| --- | --- |
| Price a new backup parent for its costliest detour before evaluating the whole solution | 2% lower on Palomar and germany50 |
| Two candidates instead of eight | Within 1% |
| No lookahead | 5% higher on germany50. At 300 relays 11% lower and 3 ms faster, so it is skipped above 150 |
