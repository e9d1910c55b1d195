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
The launcher now outranks the nodes, so it plays with four processors (`166070b`), until the measurement below.

## The managers

The peak at 0.2 needed 20 of 32 cores, and still failed on a slower or contended machine. To reproduce that, I confined the
emulation to 17 to 20 cores of a quiet Zen 5 machine. The workload is the creates, the kill of the busiest relay and its restart.
The mean is that of each second's longest gap, which varies less than the maximum. Rows on the same cores alternated.

| Cores | Variant | Mean gap, ms | Longest gap, ms |
| --- | --- | --- | --- |
| 17 | All changes | 76, 83, 84 | 134, 158, 120 |
| 17 | Managers at nice 16, not `SCHED_IDLE` (`c86498b`) | 100, 95, 111 | 282, 186, 180; false failovers in two |
| 17 | The launcher with all its processors | 70, 91, 81 | 99, 176, 138 |
| 17 | Send workers chosen by one step's rate, not its average (`9e78d52`) | 97, 69, 75 | 130, 119, 104 |
| 17 | A relay doubles its period for 2 s after an overload on one of its links | 70, 87, 77 | 119, 135, 124 |
| 19 | The cluster's directory on the disk | 112, 98, 69, 79 | 179, 136, 113, 111 |
| 19 | In memory (`8eabb87`) | 78, 75, 62, 67 | 121, 120, 99, 129 |
| 19 | On the disk, and nodes save no table (beside the last two pairs) | 74, 80 | 124, 150 |

A batch task does not preempt another, so a manager's thread kept its core for a whole time slice, whatever its nice value. The last row
shows that the managers' syncs were the ones that hurt. I did not find out how they stall other processes.

The launcher's limit gained nothing and is removed (`efcb20f`). The averaged rate shows no gain here either. It stays, because
without workers the steady peak at 0.42 took 2% less CPU time, and relays stalled 12 times a second in place of 28.
The doubled period lost at a scale of 0.47 on 32 cores (524, 1,080 and 1,816 ms against 184, 220 and 815), and was no better on Zen 3.
Nodes without garbage collection, with two processors or without suspicions had the same mean as with them.
All these switches are in `a232c07`.

Starved managers had a cost that I nearly missed. In four of the runs above (two each in the third and fourth rows), the listing before
the kill timed out, and `busiest-relay` silently became the topology's first relay. The listing now has 15 s, and without one the fault
is reported as not applied (`145fd61`).

At 87% load, no other unprivileged setting reduced the nodes' stalls: slices of 0.5 or 20 ms, nice values by measured load, or pinning
to groups of one, two or four cores by measured load. `SCHED_FIFO` took 10% less CPU time, but needs root.

One Zen 3 machine withheld 10 to 22 of its 32 cores. All six runs on it collapsed, at 0.2 and 0.24, before these changes.
Earlier, four of six runs with 3 to 11% withheld had failed. No machine was that contended during the final 21 runs at 0.2, so only the
confined runs above show the margin that was gained. With the changes, Zen 3 held 0.28 in five runs with under 1% withheld, and in none of three with about 3%.

I had taken 0.3 as Zen 3's scale from three runs of the reference peak. On fresh seeds and another machine it held once in three.
In the run with 10% withheld, the report also lacks the relay's kill, probably because the starved managers never listed the streams.
