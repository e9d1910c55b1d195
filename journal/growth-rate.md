# The request rate with table copies

## Problem

Growth size must hold 300 requests a second. [Copies of tables and answers that wait for them](table-copies.md) had
brought it from 580 to between 170 and 250, depending on the machine. All figures are from 32-core virtual machines:

    go test ./test/admission -bench Growth -benchtime 1x -args -seed 11 -clients 256 -manager-profiles DIRECTORY

The clients are not the limit: 512 gave 229 requests a second where 256 gave 247. About 27 cores are busy, so a request
may cost 90 ms of CPU time, and it cost 150. The planner took 33 ms, building the updates 25, the managers' garbage
collection 14, and the agents 41. The planner's share is the floor, with an estimated 10 ms for what the copies need: a stream has
about 370 nodes and 1,900 sealed records, each encoded, sealed, decoded and stored in about 5 µs.

## Changes

Each row includes those above it. Each group ran on one machine, and other work landed between the groups.

| Change | Requests/s | CPU seconds: managers | Agents |
| --- | --- | --- | --- |
| None | 179 | 440 | 155 |
| Numbers as CBOR keys, tables as sorted lists, a branch-free search of plans, no lock for standby ranks | 226 | 370 | 106 |
| An answer is woken by the report that it needs, not every 4 ms | 247 | 343 | 100 |
| | | | |
| Each changed stream is encoded once, before the watches wake | 248, 273, 276 | 319 to 338 | 87 to 110 |
| Up to 300 ms between batches, not 200 | 277, 282, 293 | 304 to 315 | 80 to 86 |
| | | | |
| None | 185 | 483 | 150 |
| All of the above | 231 | 389 | 116 |
| Cheaper plan timing, and up to 256 MiB of heap headroom | 236, 250, 257 | 344 to 368 | 102 to 123 |

Those machines missed the target. On a fourth machine, whose host withheld 16 to 300 s of CPU time in each run, the last row gave 247, 247 and 248. The row
before it gave 237, 255 and one run over its limit of 40 s. So the last row's gain is within the noise, and machines differ by a fifth.

A request now costs about 115 ms: the planner 30, encoding 8, sealing and sending 9, and the agents 27. In the third group a manager's peak
memory rose from 529 to 747 MiB, and to about 800 with the headroom. The delivery history landed in between, and I did not separate its share.
I would next let a follower forward the reports in batches, and encode a stream's entries from arrays in place of searches.

The shared encoding has no measurement of its own. I first blamed mispredicted branches in `Plan.FindNode`, and ordered a feed's loops so
that a plan would stay in the cache. That took the search only from 7 to 5 ms for each request: each of 1,300 watches still
read each plan from another core's cache. The earlier lazy cache of entries had left those searches in place too.

Much of the agents' time was spent where new memory is first written, so smaller records saved more than their decoding.

## Less repeated work

Every replica encoded all 1,300 nodes' entries, although the leader held few of the watches, and every watch compared all 4,000 streams again.
A batch now has only the entries that its replica sends, and the list of changes. A follower's heap has twice its live size as headroom, within the same limits.
The history's catalog kept each primary tree, which was 44 MiB of the leader's heap after half of the streams. It now keeps only pointers into the state.

Runs before and after these changes alternated on two more machines. Brackets give the seconds of CPU time that the host withheld, if more than 3.

| Machine | Build | Requests/s | Managers' CPU seconds | Peak MiB |
| --- | --- | --- | --- | --- |
| Busy host | Before | 125 (252), 296 (79), 331 | 254 to 459 | 808 to 830 |
| | After | 311, 321, 256 (79) | 254 to 288 | 719 to 751 |
| Idle host | Before | 270 (6), 351, 334, 326, 331 | 245 to 308 | 775 to 842 |
| | After | 347, 349, 349, 365, 345 | 234 to 246 | 667 to 788 |

**The target is met on these machines while the host withholds nothing, but mostly because they are faster.** The median rose by 5% on each, which is
within the range of the earlier build, and would not lift the machines above to 300. Palomar's 99th percentile was 73 ms before and 64 ms after, in one run each.

## Not kept

- **No extra planner work for long detours.** It gave 261 requests a second against 247. But for the first 150 streams, the mean expected gap rose
  from 44 to 49 ms and its 90th percentile from 62 to 73 ms. A plan lasts far longer than its request.
- **"Read the ledger ahead in the planner's searches".** Cache misses in the ledger are a fifth of the planner's time, and I expected a short loop to overlap them.
  Spare prices took 30% of the planner's time with it and 22% without, in one profile each. That host withheld 238 to 681 s in each of six runs: five exceeded 55 s, and one gave 163 requests a second.
- **Fewer holders of a relay's entry** was not built, because I11 promises a copy at each neighbour that shares the stream.
- One set of six runs lost 211 to 723 s of CPU time each to its host. Three gave 104 to 157 requests a second, and three exceeded 60 s.

## Restarts

A follower's restart took 3.0 s, not 0.7, because its first status computed the timing of 4,000 plans in turn. In parallel, it takes about 1 s.

## A paused or isolated leader

The election takes 0.6 s, but answers then waited for the nodes that still watched the old leader: 1.5 s for a silent one, and
until Raft had deposed an isolated one. Heartbeats now come every 250 ms and time out after 1 s, and a leader ends its watches 1 s after it last heard a majority.
In five faults of each kind on two cores, admission resumed after at most 1.05 s for a pause and 1.23 s for a partition, against 1.5 to 1.9 s before.
A timeout of 0.6 s would match the election, but a stall of 375 ms would then move all of a replica's watches.
