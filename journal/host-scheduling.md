# Two hundred nodes on 32 cores

## Problem

After the changes in [forwarding-cost.md](forwarding-cost.md), Palomar's peak took 14 to 15 cores at a
rate scale of 0.1. At 0.2 it should have taken about 23, but it collapsed in three runs of three, with
252 to 430 false failovers. In a traced run, the first links went down while only 20 cores were busy.

My guesses were page faults and the garbage collector. I logged `getrusage` for each iteration that
ended over 30 ms after the previous one. A typical line for a relay was 35 ms long, with 4 ms of CPU, 33 page
faults, no new collection and 14 involuntary context switches. Each gateway that woke preempted the relay,
which has the most work and so never gets the credit of a sleeper. A silent relay is suspected, its children
start detours, and the duplicates (link load 48 instead of 41 Gbit/s) take the rest of the machine.

## Options

The 400 creates of the peak at a rate scale of 0.16, one run each on the same machine:

| Scheduling | Cores | Longest gap, ms | False suspicions | False failovers |
| --- | --- | --- | --- | --- |
| Default, a session for each node | 27.7 | 2,771 | 2,038 | 21 |
| Default, one session | 28.0 | 1,641 | 2,402 | 8 |
| Gateways and managers at nice 8 | 22.3 | 451 | 443 | 8 |
| `SCHED_BATCH` for all | 20.9 | 139 | 35 | 0 |
| Both | 20.0 | 73 | 18 | 0 |
| `SCHED_RR`, relays above gateways | 21.4 | 64 | 0 | 0 |

The first two rows include the tracing.

## Choice

Both `SCHED_BATCH` and the nice value, on a host with 48 nodes or more. `SCHED_RR` is smoother, but it
needs root, and 200 real-time processes in overload would lock the user out. Smaller clusters keep the
default, because they usually share their machine with other work, and a batch task cannot preempt that.
I did not measure the change on them.

With these settings the whole peak, faults included, held at 0.2: 22.3 cores, no violation and no false failover.
The gaps were 136 ms at the kill and 120 ms at the cut, but 215 ms at the end of the burst of creates.

## Again, with cheaper relays

Nearly every stall of over 28 ms was now a gateway that waited for a core, and a source's stall is a gap at all its receivers.
One run each on one machine, with the busiest relay killed:

| Gateways' nice value | Stalls over 16 ms at 0.2 | At 0.3 | Longest gap at 0.3, ms |
| --- | --- | --- | --- |
| 0 | 268 | 1,325 | 300 |
| 3 | 128 | 1,091 | 167 |
| 8 | 273 | 3,097 | 596 |

Gateways now run at 3, and managers stay at 8. On another machine `SCHED_RR` took 24.5 cores against 21.4, and the default policy
collapsed. [overload.md](overload.md) has the positive feedback that made a slightly small host fail badly.

## Catching up at a higher priority

Runs still collapsed with three to five cores idle. Counters of all nodes in shared memory, read every 0.4 s, showed the order
of events. The busiest relay was runnable all the time but got 30 to 60% of a core. Its socket overflowed, so all its streams
had holes. Every receiver then buffered behind them, at 2 to 4 GB of new pages a second, and the machine's throughput halved.

The creates at a scale of 0.50 or 0.52, one run each, on one quiet Zen 5 machine:

| CPU shares | Longest gap, ms | Needs root |
| --- | --- | --- |
| As above | Collapsed | |
| By the capacity of a node's links, which predicts its load badly | Collapsed, three runs | |
| By measured load, set every 0.4 s | 187, 263 | Yes |
| The same, and a late relay skips every other tick | 187 | Yes |
| A loop that is behind lowers its own nice value by 8 | 150 | Yes |
| It moves to a thread with that value after an iteration of one period | 295 | |
| The same with a difference of 12 | 316 | |
| After two periods (kept, `ab3c326`) | 154, 119 | |
| After 8 ms | 168 | |

Only the kept design was committed. The others were set from outside the processes, or were a few lines of a patch. All rows but the first also had
[cheap false suspicions](failure-detection.md#cheap-false-suspicions).

Gateways pay for it. At 83% load their stalls above 16 ms rose from 32 to 60 a second, while those of relays fell from 17 to 12.
The launcher now outranks the nodes, so it plays with four processors (`166070b`); I did not measure that by itself.
