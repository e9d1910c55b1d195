# The emulator as a wrapper of the socket

## Problem

The node's loop called the emulator, kept its retained buffers, and configured it from the table. A node without a table
was thus behind no emulated link at all, which matters once it fetches that table from its neighbours. Three settings
existed only for emulated nodes, and the published figures depended on them.

## Choice

The node reads a `udpbatch.Conn`. `wan.Network.Listen` wraps one, and the launcher gives it the topology's links. The wrapper still leaves
batches in their read buffers until they are due, because it owns the reader. `small-peak.jsonl` at a period of 2 ms took 2.09, 2.15 and 2.24 cores,
against 2.07, 2.14 and 2.14 just before the change, in alternating runs on a contended 32-core machine.

| Setting | What it had gained | Decision |
| --- | --- | --- |
| [Catch-up thread](host-scheduling.md#catching-up-at-a-higher-priority) | The creates of Palomar's peak held at a scale of 0.5 on Zen 5, where they had collapsed | Deleted. It works by lowering the priority of all other threads. On a real host that would put a node behind every other process while it is on time |
| [Heap on huge pages](forwarding-cost.md#fourth-round) | 2.5 to 3.6% of the CPU time | Deleted. The gain comes from 200 processes that evict each other's TLB entries, and it adds 6 to 10 MiB |
| A period of 2 ms below four relays, and 1 ms otherwise | 2 ms gave the throughput benchmark about 15% over 1 ms | Deleted. With a core for each node, the period is the shipped 500 µs |

A host with fewer cores than nodes still passes a longer `--loop-period`, which real nodes also have, and still starts a large cluster with
`SCHED_BATCH`. The launcher now adds the nice value that the nodes used to add themselves. Palomar's figures have not been measured again.
