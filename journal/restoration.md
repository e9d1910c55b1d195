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
  notices then held its whole subtree off: gaps of 0.3 to 1.5 s in 5 of 80 networks. Only an overload counts now.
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

A grant is not signed. A signature would add 64 bytes to each offer, a verification for each stream in the loop of a relay in the middle of a failover, and a key of the managers
that tables do not have. Putting every stream's grant in every relay's table would break I18. So both ends read their own sealed tables, and the relays between them trust their neighbours.

