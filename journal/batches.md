# Batches of mixed sizes

## Problem

The kernel takes datagrams as one batch only if all but the last have one size. A link's scheduler visits its streams in turn, so
two sizes cut a batch to two or three packets. The benchmarks had one size and hid that. With four, a relay could not send 2 Gbit/s on the rig below.

With one size, at 8.1 Gbit/s on 1.3 to 1.5 cores, the relay of `dbaeebd` spent 25% in `sendmmsg`, 23% waiting for prefetches, 5% copying and
about 7% in the cipher. A send costs about 4.5 µs on loopback and a further packet in it 0.25 µs, so the count of sends decides.

## Options

`treecast-bench relay` needs about six cores. These runs had four, on a busy Zen 5 virtual machine, so the star had a quarter of its size:
two sources, three sinks, 105 streams and 2 Gbit/s. Each link had the same rate and batches as at full size. The figures are the relay's cores.

| Option | One size | Four sizes | Random sizes | Load of the link, four and random |
| --- | --- | --- | --- | --- |
| `dbaeebd` | 0.39 | Fell behind | 0.76, at 9 ms of latency | |
| Group by size | 0.38 | 0.51 | 0.66, at 9 ms | +0%, +1% |
| **Also pad, by up to an eighth**; three seeds | 0.38, 0.35, 0.36 | 0.42, 0.44, 0.41 | 0.58, 0.59; 0.50 at 3 ms | +7%, +12% |
| By up to a quarter | 0.34 | 0.39 | 0.59 | The same, because 255 bytes limit it |

The median latency was about 0.5 ms where none is given. A higher one means that the loop had lengthened its batches, which lowers its cost.
Four sizes are also 6% more packets than one, and random sizes more still.

I did not build two other options. Cutting a link's packets into datagrams of one size needs no padding, but one loss would void two packets.
Padding within each stream's reservation would take the headroom that repairs need. Idle capacity is needed by nobody, and a full link only groups.

## Order

The receiver measures loss by the link's counter, and asks for each hole in a stream. So the session queues packets, and gives a datagram its counter
and seal when it leaves. Each batch takes the largest packet whose predecessor in its stream has left, all that can be padded to it, and one shorter one.
An older neighbour gets grouped packets without padding.

## Control datagrams

150 streams of 1.8 Mbit/s to six sites each, on 8 relays and 10 gateways, resemble the main job. Of 30,500 sends a second, packets started 25,600,
control frames 2,400, hellos 1,900, and packets with a key 650. Control frames went first, so each was a send of its own.

They now end the batch, if it takes at most 0.5 ms on the link, and a packet with a key joins its neighbours. That left 930 and 40 such sends a second, though
markers and hellos started 540 more. The gain is below 1% of the CPU time. I also merged markers and hellos into one datagram, and dropped that:
only one batch in 25 has a marker, and most hellos go on links that have no packet in that iteration.

## The rest of the kernel's share

In that run, sends took 12.5% of the nodes' time, receives 7.5%, the emulator 4.7%, the Go scheduler's sleeps and wake-ups 11%, and its monitor thread 3%.
The emulator now passes a due batch through a healthy link in one step, and takes 3.7%. [Other sockets](stalled-interface.md#options) cost more.
What remains is two copies and one route lookup for each batch.
