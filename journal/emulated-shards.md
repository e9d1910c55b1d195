# Each shard of an emulated relay has its own socket

## Problem

At [full size](full-size.md) the busiest relays need a whole core, so any steal overloads them. Shards should help, but made them slower: the links were emulated
at one socket, so the first shard read, expanded and delayed every datagram, and then copied it to the others.

## Decision

The emulated socket opens siblings as the real one does, and the kernel steers each lane to its shard. A bundle has a lane's session index where a datagram has it.
Each shard holds its own datagrams in flight. Only a link's queue and policer are shared, under a mutex that a healthy link takes once for each batch.

Shards read at different times, so the queue gets arrivals out of order. It keeps 4 s of them, inserts a late one at its time, and drops it if it or any later one would exceed the limit.
A set of datagrams therefore passes exactly if it would pass in order. On an overbooked link the late shard takes the drops.

| Other design | Why not |
| --- | --- |
| A queue for each shard | Shards could overbook a link together without a drop, which is what the emulator must show |
| One clock for the queue, as before | A shard that reads 50 ms late would lose its datagrams behind the others' newer ones |
| Capacity in slots of 1 ms | Good enough for the queue, but wrong by up to a burst for a policer, whose bucket can be shorter than a slot. Not built |
| One bundle for all lanes, which the first shard divides | Fewer packets between the hosts, but a stall of the first shard would stop all, as it does not at a real relay. Not built |

With two lanes the busiest host sends 27,000 bundles a second instead of 13,000, and with four 38,000.

## How many cores a relay may count on

The default shard count depends on the cores. These runs followed each other on the same 32 hosts, with 38% to 45% steal on the worst:

| A relay's cores | Shards | Delivered, Gbit/s | Reliable messages lost | Longest gap, ms | Cores |
| --- | --- | --- | --- | --- | --- |
| An equal share of its host, as before (`--shards 1`) | 1 | 125.6 | 43.6 million | 42,795 | 70 |
| A share by planned load | 2 or 4 at the busier half | 147.5 | 6.5 million | 11,360 | 67 |
| All 8, as any process on the host | 2 at most relays, 4 at a few | 151.9 | 0 | 712 | 72 |
| All 8, and a shard for each 10 Gbit/s of capacity instead of 20 | 4 at most relays | 151.9 | 0 | 1,412 | 76 |

The share by load (commit `2a0507bf`) held until the busiest relay died. Its load then went to `mke`, a quiet relay with one shard on a host with 27% steal. The third row is the default now.

## Faults that this showed

- A relay opened its shards' sockets and then touched their memory, which took 440 ms on a cold host. The kernel meanwhile steered lanes to sockets that nobody read,
  also at a real relay. `TestShardedRelaysKeepEveryPromise` failed 3 of 4 runs with drops from that backlog. The sockets now open last.
- The runs above had 785 to 4,135 drops by emulated queues. A stalled shard holds back its open bundles, and a receiver with one socket queued them behind the other lanes' newer ones.
  Every link behind bundles now keeps its history.
