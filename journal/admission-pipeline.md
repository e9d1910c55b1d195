# The admission pipeline

Problem: admit 100 to 500 requests a second at 300 relays, 1,000 sites and 4,000 streams, where one
plan takes 35 to 65 ms. A stream must never be acknowledged twice for the same capacity, and an
unknown outcome must never look like a refusal.

Figures come from `go test ./test/admission -bench . -benchtime 1x` on a 32-core AMD EPYC virtual
machine, which runs all three managers and the 1,300 simulated nodes. The machine was a new one for
each group of runs, and equal code varied by about 10% between them.

## Design

- **Optimistic parallel planning.** One planner at a time is limited to about 25 requests a second
  by the plan time alone, so it was not built. Each request plans on an immutable staged state, its
  command is checked against the newest one under a mutex, and a conflict plans again.
- **One log entry in flight.** What is staged meanwhile forms the next entry. There is no batch
  timer, and after a failed commit there is only one batch with an unknown outcome and one unsent.
- **A refusal is a read.** It may rest on a staged command that never commits, so it waits for that
  command and then for proof of leadership. `TestFailedCommitIsNeverReportedAsRefusal` covers it.
- **One request for each stream id at a time.** Otherwise a retry can be refused while its first
  attempt is still planning, and a refused stream exists.
- **Overload is judged by expected wait, not by queue length,** because plan time differs by orders
  of magnitude between topologies. Deletes use no planner, and re-protection has its own pool.
- **Watches hold no queue.** Each sends the difference between two immutable states. The hub pauses
  200 µs for each watch that it wakes, which joins a burst's commits. That value was not tuned.

## What limited it

The first guess was that the planner would. It did not: the machine was 40% idle. `State.Apply` took
about 4 ms for a create, once under the staging mutex and once in Raft's apply loop, and a restart
repeated it for every stream, because 4,000 batched creates were fewer entries than Raft's snapshot
threshold.

| Step | Requests/s | Peak RSS, MiB | Follower restart, s |
| --- | --- | --- | --- |
| First version, seed 1 | 160 | 1,329 | 12.8 |
| Split ledger rows (b6f95ce), parallel validation and snapshot decoding (9c36357), snapshot by bytes (db796cb) | 214 | 1,081 | 2.6 |
| The same with 48 clients in place of 128 | 184 | 784 | 3.0 |
| The same with 128 clients, seed 11 | 260 | 1,022 | 2.4 |
| Response built before the commit (9d4a03c), smaller restore tasks and replay bound (d01b7ac), a newer planner | 283, 290 | 795, 802 | 3.2, 2.6 |

The three changes of the second row were timed together. By the first profile, validation and
reservations were 37% of `Apply` and now run in parallel, the ledger's check was 19% and now rarely
searches, and the ledger's addition was 35% and is still most of what remains.

That memory followed the number of clients showed its cause: each request that waited for its commit
kept its own copy-on-write version of the ledger, only to describe one stream afterwards.

Alternating runs of the first version and of the last row, whose planners differ too:

| Seed | Requests/s | Peak RSS, MiB | Follower restart, s | Restart of all three, s |
| --- | --- | --- | --- | --- |
| 11 | 180 → 283 | 1,270 → 795 | 13.1 → 3.2 | 14.7 → 5.3 |
| 12, with 351 refusals | over the 80 s limit → 92 | → 1,516 | → 2.0 | → 3.2 |
| 13 | 212 → 307 | 1,341 → 780 | 11.4 → 2.4 | 13.0 → 4.3 |

## What did not work

- **Skipping the rate search under a backlog** (4515c1a, removed in 08a106b). Seed 12 lacks capacity,
  and the guess was that finding each refusal's highest rate made it slow. It gave 94 and 99
  requests a second against 97. The profile, taken afterwards, put 55% of the leader's time in
  defragmentation. Skipping that under a backlog would make refusals depend on load, and was not measured.
- **Halving the restore task size and the replay bound** (d01b7ac) changed the restart time by less
  than the noise.
- **`GOGC=40`** gave 568 MiB in place of 775, but 185 requests a second in place of 264. The default stays.

## Headroom

At 290 requests a second the machine is 85% busy: the planner has 10 cores, the rest of the leader
6, the two followers 7 and the simulated nodes 3.5. `Apply` takes about 1.6 ms, which limits any
machine to about 600 a second. Reaching 500 here needs a plan in under 15 ms, and cheaper validation,
which every replica repeats.

A full network is the slowest case. Seed 12 once gave 75 requests a second on a noisy machine. On
another, [fewer closest plans](defragmentation.md) took the median from 141 to 208.
The next thing to measure is whether concurrent requests choose the same streams to move
and so waste their work in conflicts; one defragmentation at a time for each link would avoid that.

## Cheaper application and restore

CPU seconds on a loaded 2-core machine, three runs each, for the 4,000 creates of seed 11 in entries of 20,
and for a restore of the result. Each row includes those above it. `BenchmarkGrowth` in
`internal/control/manager/store` does the same work.

| Change | Apply | Restore |
| --- | --- | --- |
| None | 8.4, 9.6, 10.1 | 6.9, 7.9, 7.9 |
| The ledger is edited in place within an entry, and large rows have a bitmap index (249ff72) | 7.2, 6.0, 6.3 | 4.6, 4.5, 5.5 |
| A radix sort of a plan's arc uses (cad0ed7) | 6.0, 5.5, 7.3 | 3.8, 4.4, 5.0 |
| Ancestor queries from preorder numbers (fede627) | 4.9, 5.5, 5.2 | 3.1, 3.5, 3.9 |
| A restore sums ranges of arcs in parallel (5d2270b); not alternated with the others | 5.8, 5.6, 5.1 | 3.2, 3.0, 2.9 |

The ledger's binary search was a quarter of the planner's profile, so I expected the index to speed up
planning. Any gain is within the noise (2.6 to 3.6 s for 150 plans before, 2.0 to 3.4 s after).

## The reconnect loop

With real agents, `BenchmarkGrowth` of `test/admission` overloads two cores. Watches then timed out, and the cluster
did not recover. A limit of two connections to each replica (90d2646) did not cure that. Four things turned a delay into more work:

| Cause | Change (2d49dab) |
| --- | --- |
| Each new watch began with a snapshot | It resumes with a delta. A replica keeps the list of streams of each second for a minute, 32 KB each at this size |
| The timeout covered a whole update and its decoding, so a slow snapshot was discarded | It counts only the wait for bytes |
| The timeout was fixed | It doubles once every replica has timed out, so a single dead replica still costs 1.5 s |
| A report timed out after 1.5 s, which closes an HTTP/1.1 connection | It waits 12 s, or until the watch times out |

They were timed only together. With 800 streams and 32 clients on two cores, the run now ends with every stream active, at 9 requests a second
and after six elections. HTTP/2 would keep the connection at a timeout, but costs more for each message and saves no snapshot, so I did not build it.

## Reaching 500 a second

Requests a second, and peak MiB in parentheses. Each group of rows alternated on one 32-core machine.

| Commit | Seed 11 | Seed 12 | Seed 13 | Seed 802238 |
| --- | --- | --- | --- | --- |
| 0ca4c92: resumed watches | 390 (642) | 152 (671) | 434 (649) | |
| 0e9a12f: adjacent prices, [cheaper refusals](defragmentation.md#the-cost-of-a-refusal), less allocation | 451 (553) | 261 (592) | 533 (533) | |
| | | | | |
| 0c3bcef: before all of these | 375 (676) | 168 (687) | 431 (685) | 462 (679) |
| b85b5c0: also the leader's reuse of its staged ledger | 500 (472) | 315 (561) | 558 (461) | 493 (475) |
| | | | | |
| b85b5c0 | 481, 568 (453, 470) | 313 (502) | 566, 584 (468, 456) | 570 (477) |
| a1f6fda: creates staged in groups, and no mutex for readers | 527, 608 (470, 492) | 343 (578) | 607, 617 (488, 486) | 589 (479) |

The restart of all three managers fell from 2.4 to 3.3 s to 1.5 to 1.6 s in the second group. Resumed watches alone gave 1.7 to 2.0 s.

- **Prices (bd64eb7).** Of 199,000 lookups of a spare price for each plan, 174,000 come from evaluations, which mostly repeat the last one.
  A small array for each vertex, with a branch-free heap, took 200 plans from 4.9 s to 3.8 to 4.6 s. The plans are the same.
- **Allocation (0e9a12f).** The reverse proxy's 32 KiB buffer for each forwarded report was 31% of all allocated bytes.
- **Reuse (36400c6).** The leader summed each entry's reservations twice and kept two copies of each plan. It now takes the staged
  ledger if the entry's bytes and the preceding ledger are identical. Followers, and any other entry, still run the check.
- **Groups.** I first removed them (9dcee1a, 807058f) after a comparison that showed no gain. That was a mistake: the host had withheld
  53 to 775 s of CPU in each run, which gave 116 to 406 requests a second and one run over its 50 s limit.
  On a quiet host, with readers off the mutex too, they won six of six pairs by 3 to 10%.
- **A branch-free ledger lookup** gained nothing (4.0 to 4.6 s against 4.2 to 4.7 s), and was not committed.

The leader now uses about 17 cores, each follower 2 and the nodes 4.5. A fifth of the planner's time is cache misses in the ledger.
Seed 12 stays near 340: each of its last requests can be planned several times and wait about 1 s for each round of moves.
