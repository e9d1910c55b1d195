# Cut-off receivers, and the order of re-protection

## Problem

Two adjacent relays of Palomar cut off about 400 connected receivers. They waited 1.5 s and then for a protected bypass, which took the capacity
that other streams needed for any path at all, and could not displace a preemptible stream.

## Reconnect first

A **reconnection** is one shortest-path tree to the receivers that the base generation does not deliver. Arcs that already carry the stream are nearly free,
so it reserves little more than the arcs across the cut. It is an ordinary partial bypass, so earlier releases install it too.

`go test ./internal/control/admission -run PalomarReconnection -palomar-pairs 12` takes every 15th pair, in virtual time. The times of the decisions are from one thread of a busy machine.

| | Without a plan, of 4,959 | Decisions for the worst pair |
| --- | --- | --- |
| Protected bypasses, 3 s after the failure | 365 | 47 s |
| Reconnections, 2 s after it | 82 | 0.75 s |

Over all 180 pairs, 644 of 77,975 have none. On real processes, with 18 relays and two adjacent ones killed on four busy cores, the longest gap fell from 7.2 s to 0.9 s.

A reconnection must fit I3, so it cannot use spare that is reserved for other failures. I did not examine how many of those receivers that explains.
It replaces an earlier bypass, whose other receivers lose their second protection for 2 s. Grafting onto that bypass would avoid this, but needs a second planner for plans with several sources.

The ledger holds spare by failure, so it counted a stream twice if two failures detoured it over one arc: a bypass lacked 41.1 Mbit/s where 17.6 was true.
Where that sum refuses a stream, the arc is now counted from the streams. My first version searched every plan for each such arc, which was two thirds of a
reconnection at 160 relays. Each stream now caches its active detours.

## Repair before search

400 bypasses at 300 relays and 4,000 streams, halfway through the re-protection of the busiest relay, when the backbone is full. They start with 49,411 pairs of a receiver and an exposed failure.

| When the repair lacks capacity | CPU time, ms | Partial | Pairs left |
| --- | --- | --- | --- |
| Search for new trees | 34 | 179 | 4,454 |
| Omit the detours that do not fit, and otherwise search | 28 | 205 | Not measured |
| Also omit the receivers that do not fit (kept) | 21 | 204 | 4,481 |
| That, with two attempts at the repair in place of six | 17 | 226 | 4,984 |
| With one attempt | 17 | 239 | 5,856 |

Each partial repair gets one search later, and another after each release of capacity. Those run last and one at a time, because on a busy network some stream is always being deleted.
Networks of up to 150 relays still search at once, as [before](managers-at-growth.md#repair-or-search).

## The rest of a bypass

The same network in one thread, through all 3,500 bypasses.

| Step | Before | After | Change |
| --- | --- | --- | --- |
| Apply a bypass, under the leader's mutex, ms | 2.2 | 0.9 | Only the changed rows of the ledger are copied, and reservations skip what only exposures need |
| Assign the uncovered arcs, ms | 670 | 430 | Reservations are sorted only on the contended links |
| Assignments in the first 4.4 s | 10 | 3 | Their interval grows with the streams, to 2 s. Each sends hundreds of streams to their nodes again |
