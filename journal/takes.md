# Takes on one reservation

## Problem

An affiliate's circuit holds one feed. `--take-outputs` needs both streams to reach the site, so it is refused there, and it cannot be
booked for a running stream. Removing the receiver from one stream and adding it to the other left 1.4 s of silence, and the return could be refused.

## Who holds the shared capacity

| Option | Verdict |
| --- | --- |
| A new kind of ledger row for a group of streams that exclude each other | Not built. Every reader of the ledger (peaks over time, throughput of nodes, victims, deratings, refusals) sums streams, and would need the new kind |
| Give each stream its own period on the access arcs | Not built. A holding has one period for all its arcs, and a release at any time must find the owner's capacity free |
| The owner holds a *floor* at the taker's rate, and the taker's plan has on-demand gateways that reserve nothing | Built. The ledger stays a sum of streams, and the return needs no admission |

The floor is a primary reservation on each link that the taker's plan uses, and it lasts as long as the record of the take, not only between its
two times. So a take that is booked for tonight holds the taker's branches on the backbone from now on. That wastes capacity, but a
reservation for a part of a tree and a part of a stream's life would need generations with their own periods.

## Who switches

DESIGN proposed cut records that the source writes into the stream. A take differs for each site, and the owner's source may be dead when an operator
takes its sites, which is a common reason for a take. So the gateway switches: `tablesync` rewrites its table at the take's time, and the output pipeline
sees a stream that gets another's URLs at a higher rank, as with `--take-outputs`.

The gateway subscribes to the next stream first, and cancels the other at the first frame. The two overlap by one round trip of the access link. The reverse order
would turn a lost subscription into a pause, and the simulation's check of the guarantees allows the overlap for 100 ms.

## Measurements

- Simulation, 120 sites on circuits that hold one feed, latency 400 ms: `go test ./internal/simulation -v -run Switches120`.
- Real processes, the recipe with paths that differ by 40 ms: the longest gap at a decoder was 50 ms, and 13 ms at a site outside the take.
