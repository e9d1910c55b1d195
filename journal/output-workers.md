# Output workers

## Problem

One loop did a gateway's links, playout and every send. It delivered 1.2 Gbit/s to 400 UDP outputs, and each iteration's messages left as one burst.

All runs below are from five cores of a 32-core AMD EPYC virtual machine whose other cores were busy. The encoders, sources, relays, decoders and managers
shared those five cores. A message cost 6 to 8 µs in the kernel, and the hypervisor withheld 1 to 3% unless stated.

## Where the time goes

`treecast-bench gateway --output-gbps 0.7`: 400 streams with one output each, which is the most that `dbaeebd` carries here. Cores, from 2 s of `perf`:

| | Sends | Receive, decrypt, store | The rest of `Gateway.Step` | Event loop | Process |
| --- | --- | --- | --- | --- | --- |
| `dbaeebd` | 0.50, on the loop | 0.22 | 0.20 | 0.94 | 0.97 |
| Workers | 0.67 | 0.25 | 0.23 | 0.52 | 1.24 |
| Workers and prefetches | 0.63 | 0.24 | 0.10 | 0.37 | 1.05 |

The limit for 3 Gbit/s is 285,000 sends a second: about 1.9 cores at this machine's cost, of which nearly a third is the loopback delivery to the decoders.
At that rate, with `--streams 50 --fan-out 8 --duration 5s`, the process spends 79% in `sendmmsg` and 10% in its loop. Alternating runs:

| | Gbit/s | Lost | Cores | Withheld |
| --- | --- | --- | --- | --- |
| `dbaeebd` | 1.17, 1.27, 1.16 | 2.8 to 3.0 million each | 0.87, 0.89, 0.90 | 1.3, 1.3, 7.2% |
| Now | 3.00, 2.99, 2.99 | 0 | 2.30, 2.33, 2.32 | 0.7, 1.5, 0.8% |

The lateness was 38 to 51 ms at the median of the worst in each 50 ms, and 93 ms at most. The five cores were over 80% busy, and a third of the queues waited more than 8 ms for a worker.

## Options

| Option | Result |
| --- | --- |
| Playout on the workers too | Not built. Takes, moves and leases read the buffer in each step, and releasing costs under 3% of the loop |
| The loop releases ahead of time, and a worker sends at the exact time | Not built. Each cut, claim and repeat window would shift by that lead |
| The loop releases when due, and a worker restores the spacing of late messages | Chosen. A message that is on time never waits |
| A copy of each message for each output | Built first. The copies were a fifth of the loop, so queues now pin the playout buffer's chunks |
| One socket for all outputs | Not built. An unresolved neighbour would fill the buffer of all, and errors would lose their output |
| A fixed worker for each output | Not built. A worker that waits for a core would hold its outputs up. A shared list needs no balancing |
| Full queue: the loop waits for the worker and sends the rest | Failed. One stream of 2 Gbit/s stalled the loop for over 100 ms at a time, and its link went down. The loop now helps only in proportion, and keeps the rest in the output's backlog |

A site with two gateways claims how far it has sent. A claim that trails the workers would repeat more at a takeover, and would need a rewind when the lease is lost.
So those outputs share the workers but are not paced: the loop helps, and waits for them before its heartbeat. Their throughput was not measured. They are paced now: see `output-ownership.md`.

A worker stops 100 ms after the loop's latest step. After a pause of the process it therefore sends nothing to an address that may have passed on.

The handoff and the timers cost a lightly loaded gateway more. For one stream of 200 Mbit/s, `BenchmarkEndpoints` gave 0.58 and 0.59 Gbit/s for each core of the output's
gateway, against 0.79 and 0.78 at `dbaeebd`. The input's gateway, which has no workers, fell from 0.92 to 0.81 between the same builds.

## Evenness

A sender on its own core sent 80 Mbit/s for 15 s, and needed 4 KiB at a port of 100 Mbit/s itself. The longest queue of the output, from the kernel's timestamps:

| | KiB in each run |
| --- | --- |
| `dbaeebd` | 39, 81, 74 |
| Bursts of up to 1.5 ms | 30, 33 |
| Bursts of up to 1.2 ms, chosen | 25, 26, 28 |

One burst of 1.5 ms is 18 KiB. The measured queue was nearly twice that, probably because a stall within a send lets the next burst follow at once.
The first version paced every stream by time. Each late wake-up then added its delay, which streams of a few Mbit/s do not need, so a burst may now also have 11 KiB.
A fast stream on a busy host still reaches the limit of 20 ms, and then leaves in the loop's batches.

The benchmark's own `port_queue` figures are higher, because its encoders send in batches of at least 1 ms and stall.

## One fast stream

A stream's messages leave in order, so one worker sends them: about 2 Gbit/s here. With `offload=1`, `--streams 1` carried 3.00 Gbit/s without loss in 0.83 cores, and its source
gateway needed a whole core. A self-test cannot replace the option: a decoder answers no probe, and a link's test covers another interface. See `endpoint-offload.md`.

## What stands in the way

400 separate streams of 3 Gbit/s need about 12 cores with their sources, and 10 Gbit/s more, so neither has been measured on cores of their own. On the machine's idle time, where any other process pre-empts the nodes, both lost messages. 10 Gbit/s then delivered 6.4 in 4.7 cores, and the
backlogs grew to 3 GB, so an overloaded output now keeps only its burst plus 2 s. The loop needs about 2 µs for each
message that it receives, which limits one gateway's inflow to between 4 and 5 Gbit/s until receiving has shards. Fan-out adds almost nothing to the loop.
