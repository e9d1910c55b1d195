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
