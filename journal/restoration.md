# Restoration

## The problem

Failover reacted only to the state of a link. So three faults of one relay broke P3: it forwards nothing, it loses only its backbone links, or its links
pass only small packets. And a plan covers one failure. Two adjacent relays of Palomar left about 400 connected receivers dark, for ever without a quorum,
while over 60% of the backbone was idle.

The main job has almost no idle CPU time, and several earlier remedies had become feedback loops. So the constraints were: no cost for each packet,
no timer for each stream, and no query or detour when the network is merely late.

## Finding a silence

| Option | Result |
| --- | --- |
| A timer for each stream | Not built: 14 updates a second for each stream at each node |
| One check for all streams, at the earliest time at which one could have starved | Chosen. It reads the arrival times that a packet already writes |
| Markers alone, without an announced end of a pause | Not built: idle markers are 192 ms apart, so a failure in a pause would take over 300 ms |

These went wrong first:

- **A blocked window counted as lateness**, so that a node behind it did not ask. A blackhole requests repairs without end, which fills its window, and its
  notices then held its whole subtree off: gaps of up to 430 ms in 4 of 80 networks. Only an overload counts now.
- **A standby feed counted as delivery.** One that trickled on a full link hid a dead primary parent for 1.5 s.
- **The end of a pause came over a backup path that was 100 ms faster** than the primary, so each burst looked like a starvation. The frame and the pause's marker now carry their paths' delays.
- **A higher position counted as ahead.** After a stall of the source, the first path to deliver then started detours. The node must now have had the packet for 50 ms.
- **The detour claimed spare capacity at once.** A blackhole starts one too, and so does a child whose parent has only dropped a subscription. It now claims it after 500 ms of proof.
- **An overloaded source announced the end of each pause**, and a deferred stream pauses often. It no longer does.

## Ending a graft

A parent that delivers again may only be returning the graft's packets, and being level proves nothing for a slow stream. A path in each query would not
help, because the loop closes later and over planned arcs. A marker that has crossed a graft therefore loses its generation, and only a marker with one ends a graft or
a detour that a graft may depend on. That costs up to 1 s of double traffic after a recovery.

A graft over a planned parent's own link hid that the parent had dropped the planned subscription, which then stayed lost. The subscription is now repeated.

## The search

The first version did not pass a query back to the neighbour that had sent it. But one query stands for all askers, and a later one may have room only on the way through the first.

A blackhole makes offers like any relay, and is often on the shortest path. Avoiding it for each stream took two failed grafts of 250 ms each. A node now stops making offers
when a new feed has failed and no stream at all has had a packet.

A grant first named the oldest generation in the server's own table. A bypass omits the receivers that it does not help, so a relay that had only the bypass
took them for removed, and one stayed dark on real processes. The managers now name the stream's oldest generation in each entry.

The first grants had no signature, which let any relay obtain any stream. See [signed grants](signed-grants.md).

## Search against a link-state view

Commit e6726aa1 replaces the search by a view of all links and their loads, and 86475142 removes it. Both drive the same grafts. The view is an ideal one: it is at most 20 ms old,
its flooding costs nothing, and every relay knows each stream's source and grant. A node grafts toward the source on the shortest path with room, up to the first relay that has the stream.
Palomar's peak at a rate scale of 0.04, the same eight cases of each kind:

| | Resumed | Gap: median, 90%, 99% | Grafts a case | Queries a case |
| --- | --- | --- | --- | --- |
| Pairs, search | 4,343 of 4,358 | 153, 238, 508 ms | 227 | 17,000 |
| Pairs, view | 4,345 | 176, 285, 568 ms | 279 | |
| Regions, search | 8,331 of 8,738 | 192, 340, 630 ms | 650 | 118,000 |
| Regions, view | 8,333 | 234, 419, 655 ms | 935 | |

The view restores no more, and needs more hops, because it cannot know which relay has the stream. It would also have to flood loads at all times, where the search costs nothing
until a failure. The search's weakness is its queries: a source that is cut off makes each round cross the whole backbone, up to 360,000 frames in the first 1.2 s.
They back off to two rounds a second. No neighbour can tell a dead source from a cut uplink, so no report ends them.

The sweeps of all pairs and regions in docs/internals/restoration.md ran at 2ff22915. The later fixes concern blackholes, reversions and bypasses.
The view ran at e6726aa1, which has the first two.

## Overload

With 30 priority schedules, 100 overload schedules and 20 with random stalls, before and after the first version: 1,051 and 1,052 streams kept every promise under the priority schedules, and
11,741 and 11,641 detours started. All passed.

## Under the strict oracle

The oracle of the overlapping failures had given a cut-off gateway one more second, and had skipped the rate of a receiver with a long backlog. Without both, 24 of 240 unsharded schedules failed.

| Cause | Fix | Failures left, of 240 |
| --- | --- | --- |
| A gateway waited 1 s for a link that stayed down, and a graft behind a blackhole lived on its markers | It waits 500 ms, which is ten attempts at a handshake. Only a packet or a pause keeps a graft | 8 |
| A graft over a backup arc took the markers of that arc's standby feed for the plan's recovery, and ended. A blackhole and its children requested their whole backlog without end | Only a parent that the plan relies on ends a graft. A node that has starved for 300 ms requests one packet at a time | 4 |

Those four fell behind during a catch-up. The [catch-up in windows](catch-up-after-a-partition.md) removed three. In seed 5, a link with 8% idle capacity carries both a backlog and another receiver's live stream.
The oracle takes the stream's own reservation for room, so it stays marked.

The shorter wait has a price: a gateway whose only up-to-date neighbour answers 0.5 to 1 s after an outdated one now runs on the old table until then.

## At the peak's load

The first run on real processes left 137 receivers dark for good, where the simulation restored all. Nearly all were behind the busiest surviving relay, which had lost both its parents.
A node counts as overloaded for 2 s after each lag, and then did not search. A simulation in which that node lags for 30 ms twice a second has the same symptom.

A link that is down is no effect of lateness, and the stream's return only restores the node's earlier load. Such a node now asks, and its query crosses every link without a present lag.
All other queries still avoid a node that has lagged in the last 2 s. The next run restored every receiver within 499 ms.

A relay first remembered one latest query for both kinds. They then replaced each other without end, and a pair of Palomar caused 870,000 queries in place of 14,000. It now remembers one of each kind.

## What remains

- In the two pairs that were traced, every receiver that stayed dark had no path with room. Planned detours filled about half of each link into the region, and grafts yield to them.
- The hold-offs of 300 to 600 ms probably set the tail of the gaps. They apply where the top of a subtree finds no path.
- The managers do not know the grafts. With four relays dead in turn on 18, their protected bypasses filled the links: two grafted receivers went dark for good, and three waited 3 s. Without managers the gaps stayed below 400 ms.
  The leader would need the grafts' load on each arc in its planning ledger.
- In overlap seed 1000000022, a relay returns from a pause of 6 s and replays 300 packets in order, so the receiver's older backlog starts over 1 s late.
- Several older tests flipped while this was built, because they depend on exact timing. `TestLinkTestAddsOneRoundTripBehindALongThinPolicer` loses a message at 11 of 40 start offsets without restoration.
