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
