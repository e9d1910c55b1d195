# How the event loop sleeps

## Problem

At low rates a node's cost is its wake-ups. The Go runtime adds to each one, and its timers round up
to a millisecond, which is the whole latency goal of a relay.

## Ways to sleep

26 processes that only sleep, with a 2 ms period, on a busy two-core virtual machine. CPU time for
one wake-up, in two runs:

| Method | µs | Remark |
| --- | --- | --- |
| `time.Sleep` | 45, 37 | Cannot sleep for less than 1 ms |
| `clock_nanosleep` as an ordinary system call | 46, 34 | |
| Raw `clock_nanosleep` | 27, 20 | Holds a processor while it sleeps |
| The same with `GOMAXPROCS=1` | 26, 25 | TLS and SRT goroutines would run only by preempting the loop |
| timerfd in the runtime's poller, raw calls | 23, 26 | 27 and 23 with one processor, 28 and 21 with four |
| The same, all processes on the same ticks | 19, 13 | |

I expected the raw sleep with one processor to win clearly. It did not, so the loop uses the timerfd,
which leaves the scheduler free for other goroutines, and always has four processors.

Ticks are multiples of the period on the host's clock. With Palomar's 200 nodes on 32 cores, that
alone took CPU from 19.3 to 15.6 cores at a rate scale of 0.08, from 24.5 to 22.9 on a more contended
machine, and from 22.3 to 20.0 at 0.16 (one run each). It has a side effect: `/proc/stat` samples at the
kernel's own tick, and showed 3 busy cores while the nodes used 22. The launcher now derives busy time
from idle time.

## Tick or arrival

`dbc9cce` lets a relay sleep until a datagram arrives, with the period as the least time between two
iterations. `58db3ae` removes it. A relay's CPU and latency, from
`treecast-bench` on 32 cores:

| Load, period | Wake-up | Cores | Median, ms | 99th percentile, ms |
| --- | --- | --- | --- | --- |
| Saturated link, 50 µs | Arrival | 0.75 to 0.79 | 0.33 to 0.39 | 0.85 to 1.30 |
| | Tick | 0.81 to 0.89 | 0.27 to 0.35 | 0.61 to 0.70 |
| Saturated link, 500 µs | Arrival | 0.42 to 0.50 | 0.54 to 0.61 | 1.04 to 1.22 |
| | Tick | 0.37 to 0.46 | 0.52 to 0.58 | 0.97 to 1.13 |
| 20 Mbit/s, 500 µs | Arrival | 0.11 to 0.14 | 0.11 to 0.12 | 1.16 to 2.70 |
| | Tick | 0.11 to 0.13 | 0.32 to 0.34 | 0.59 to 0.63 |

Ranges are over three alternating runs. Waking on arrival gains 0.2 ms at the median on a nearly idle
relay, saves no CPU, and has a worse tail, whose cause I did not find. The tick stays. It also lets a gateway
poll its inputs, and the emulator release delayed datagrams, without registering anything. The default period
is 500 µs.

## Reading the clock

The loop reads the clock before it drains the socket. If it is descheduled between the two, the engine
sees more datagrams than its time implies, never fewer, so a late wake-up cannot look like a
neighbour's silence. The first version measured lateness only around the sleep, and so missed stalls of
over 100 ms inside an iteration. It now measures from the start of one iteration to the next.

## Events and a batch interval

The tick had two costs that the comparison above did not show. An idle relay woke 2,000 times a second, and 200 emulated nodes needed
periods of their own, so no figure was that of a real node. The loop now waits for events, and a moderator limits its rate. The
earlier design for arrivals saved nothing because it had one fixed limit. Single runs on 32 cores, unless a range is given:

| Change | Before | After |
| --- | --- | --- |
| Events, with hellos every 24 ms on idle links (not measured apart): an idle relay with 11 links | 0.100 cores, 2,000 iterations a second | 0.027, 584. Beside other benchmarks, 0.080 and 0.036 |
| The interval follows the wait for a core: the peak at 0.2, without feeds | 22.2 cores with the emulator's periods | 24.6. Every relay reaches 2 ms, and every gateway 4 |
| The same with a factor of 64, not 8 (not kept) | 24.6 | 25.3 |
| Gateways batch for up to 2 ms: UDP input | 0.97 Gbit/s a core | 1.47 |
| The interval is 40 iteration times, not 16: UDP input and output | 1.47, 1.15 | 1.72, 2.78 |
| The last two together: against SRT | 3.3 times | 4.5 |
| The SRT proxy reads batches and sends with segmentation offload: a listener's input and output, with the 2 ms | 0.32, 0.32 | 0.44, 0.42 |

A factor of 16 was too low because an iteration does not see the cost of its own wake-up, about 50 µs on these machines. The UDP
endpoints had seemed to regress since `c0872c7`. They had only lost the emulator's 2 ms period.

I did not build a second socket for control frames, which could wake a loop that is batching. It would save a busy relay at most
500 µs for each hop of a short detour, and the link's monitors would see the two queues as reordering.

## Standby feeds on a contended host

Feeds added 47% to the link traffic of the peak at a scale of 0.15, and that run collapsed, as did one at 0.2. An overload is declared after
25 ms of lateness, which is too late. The moderator's two averages show the shortage earlier:

| Palomar's relays, mean | Iteration, µs | Wait for a core, µs | Cores of all nodes |
| --- | --- | --- | --- |
| 25 streams, with feeds | 140 | 215 | 15 |
| The peak at 0.2, without feeds | 360 | 495 | 25 |
| The peak at 0.15, with feeds | 550 | 720 | 28 |

A relay now drops feeds above 200 and 400 µs. The first run with that had a gap of 435 ms: a relay whose feed had never been sent
ignored its child's position, so the detour began with the origin's whole log.

With 25 streams, two of three cuts had gaps above 60 ms, and I guessed that the work of the preceding failover had dropped the feeds. "Keep
standby feeds through a brief shortage of CPU time" waits 500 ms first. The cuts had 28, 56 and 64 ms, against 64, 28 and 71.
The worst of them has 24 ms in simulation, without the earlier faults, so the first plans are not the cause. The busiest relays may exceed
the thresholds for longer; I did not record which nodes dropped feeds. With the delay, the peak broke promises in two runs, and a third did not end in time. That machine was
slower, so the delay may not be at fault, but "Drop standby feeds without a delay again" removes it.

The peak at 0.32 still collapses. Link traffic rose from 59 to 72 Gbit/s while deliveries fell, so detours around late relays
probably take what shedding frees. I did not try shedding on lateness alone, which would also lose data on a host that is only noisy.
