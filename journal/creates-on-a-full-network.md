# Creates on a full network

## Problem

When the busiest of 300 relays died under 4,000 streams, the slowest 1% of 100 creates a second took 36 to 53 s. The bypasses fill the network, so
up to half of the creates lack capacity. Each of those took a search on a follower, the same search on the leader, a third on a copy of the state
without the deleted streams, a wait for those, a search for moves, and up to four plans for the rate that the refusal suggests.
The creates that did fit waited in the same queue. A network that merely became full had the same queue: 112 creates a second.

## Changes

All apply above 150 relays, or while 64 streams wait for a bypass during an outage (a **backlog**). Decisions in `treecast plan` are the same as before.

| Change | Why |
| --- | --- |
| A follower returns its closest plan when none fits. Its state must be at least that of the leader at the request's arrival | The leader only checks that this plan still lacks capacity. The position keeps a refusal from ignoring a deletion that was acknowledged |
| The rest of such a create, its **rearrangement**, has its own pool of half the cores. It is skipped during a backlog, or if the pool needs more than 2 s | The refusal then names the link and the holders, and says that a later attempt may succeed. A create with `preempt` is never cut short |
| During a backlog, a new stream starts on its detours, and its bypass joins the queue | It used to take capacity and cores ahead of 3,000 streams on air. The benchmark's steady creates live for a second, so they now get no bypass at all |
| During a backlog, no suggestion counts as outdated | The bypasses change every price, but only until the failure ends |
| During a backlog, followers leave 1/64 of each arc free | See below |
| A table reads which records a neighbour holds from one row of bits, and prefetches them | The flag in each stream cost a cache miss for each change and neighbour |

A refusal now depends on the managers' load, which [the pipeline's first design](admission-pipeline.md#what-did-not-work) avoided.
The alternative is status 503, which clients retry: that was the queue of 50 s.

## Headroom

One thread plans the 3,468 bypasses and 578 creates on a state that is 40 to 48 bypasses old, and decides them on the newest.

| Headroom | Bypasses that the leader plans again | Its CPU time for all bypasses, s | Partial bypasses | Creates refused |
| --- | --- | --- | --- | --- |
| None | 407 | 17.5 | 1,307 | 34 |
| 1/128 | 80 | 8.7 | 1,328 | 46 |
| **1/64** | 68 | 8.5 | 1,350 | 42 |
| 1/32 | 36 | 6.8 | 1,360 | 32 |

The search that later completes a partial bypass may use the headroom, and so may a create whose closest plan fits it.

## Steps

Seed 7 while the busiest relay dies, on a machine that also served other work and withheld time. Each is one run of 45 s, and has the changes above it.

| Change | Creates: median; 99th percentile, s | Streams of 3,589 still without a bypass | Leader; followers, cores |
| --- | --- | --- | --- |
| The followers' refusals and the pool | 6.4; 48 | 1,207 | 6.4; 10.7 |
| Queued bypasses, no outdated suggestions, the row of bits, and 24 bypasses in progress in place of 12 | 6.1; 38 | 735 | 6.3; 11.2 |
| Headroom, and 12 in progress again | 1.4; 5.8 | 693 | 5.2; 12.9 |

I expected the first row to be enough. But the leader then spent a third of its time on plans that no longer fitted when they arrived. The row of bits took the followers' table building from 115 to 79 s of CPU time.
Two later changes were not measured by themselves. A follower stops a create's search once a cut proves that nothing fits. A stream that stays cut off no longer searches for a complete bypass, which took up to 3.5 of the leader's cores.
The benchmark now also reads 64 pending streams concurrently in every poll, so a part of the gain for three relays is in the measurement.

## Bookings

A rearrangement's claim is checked against each staged command, and beside bookings that sums them over all time, under the committer's mutex: 50 of the leader's 54 s of staging.
So a rearrangement is now skipped while the ledger has bookings and another request is being planned.

| 4,000 bookings, seeds 7, 9 and 11 | Admitted a second | 99th percentile, s | Refused | Failed |
| --- | --- | --- | --- | --- |
| With rearrangements, stopped after 45 s | 15, 38, 31 | 102, 27, 62 | 28 of 2,298; 758 of 2,729; 0 of 2,423 | 341, 0, 348 |
| Skipped while a create is at a follower | Unfinished, 114, 287 | Unfinished, 6.8, 2.5 | Unfinished; 1,629; 5 | 0 |
| Also while one is at the leader (kept; seed 7 only) | 201 | 1.7 | 1,487 | 0 |

**That rate costs admissions:** seed 7 refuses 37% in place of 1%, and seed 9's creates end at 3,810 streams in place of 3,872. I kept it because a blocked mutex also stops every bypass.
The right fix is a check of claims that sums only the arcs and the period of the staged command. I did not build it.

## What stands in the way

[The results](../docs/operating/manager-performance.md#admission) miss these limits.

- **Creates within 1 s.** They wait for their tables. On the followers, tables took 4.3 cores and plans 4.4. By my estimate, over half of the table changes are new assignments of uncovered arcs, each of which sends a stream to all its nodes.
- **Three relays within 10 s.** The leader plans all 1,250 reconnections, at 8 ms each. For the first 5 s the dead relays count as 34 failed links, because each is a silent neighbour of another. A refusal is recorded only at the second attempt.
- **A network that becomes full.** 190 rearrangements and their waits for moves take the second half of seed 9's 20 s.
- **Reads during a failure** compute each stream's exposures.
