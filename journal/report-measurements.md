# What the emulator's report measures, and what that costs

## Problem

The report gave one longest gap for each fault. It could not tell whether a gap was the failover's own, a stalled
node's or a starved host's, and at the peak 1.4 of 26 cores went to the emulator and its probes.

## Gaps of each receiver

| Option | Result |
| --- | --- |
| Tell each probe when a fault starts | Not built. It wakes 160 gateways at the moment that is measured |
| A bucket of 50 ms for each receiver | Not built. That is 20 records a second for each of Palomar's thousands of receivers |
| The longest gap of each second | Not built. A gap before the fault hides one after it, and a second is too coarse for the replay |
| **Local maxima**: a receiver emits its longest gap once 300 ms have passed without a longer one | Chosen. About three records a second, each with exact times and the end of its replay |

A shorter gap within 300 ms of a longer one, or during its replay, is not recorded. No maximum is lost that way.

The phases come from the receivers' records and the existing link and detour events, not from the engine's subscription states.
They therefore add up to what a receiver saw, and survive a change of the engine.

## The nodes' time

- The kernel's split into user and system time is sampled at its tick, which has a fixed phase against the nodes' timers. The send calls are timed instead.
- The event loop is not locked to a thread, so its wait for a core is the sum of the threads' `schedstat`. The first version included the Go runtime's
  monitor, which had 15 to 18% of that sum on a saturated host and delays no packet. It is left out.

## Stalls as a fault

As a failure of each node, `stall nodes` would have suspended every promise, because gateways were down and failures overlapped. It excuses nothing instead.
A blackhole cannot be emulated at the socket: dropped datagrams show as loss, and the link goes down. The engine has a switch for it.

## Cost

`perf record -g` of `emulate` on the small topology, with 70 streams to nine sites each, on two cores that other work shared. One run each, in percent of all samples:

| Part | With data: before, after | Silent: before, after | Change |
| --- | --- | --- | --- |
| Outside clients | 2.0, 1.0 | 2.8, 0.7 | They polled every socket each millisecond. Senders now have deadlines, and receivers are read every 10 ms |
| Verifying and recording | 1.3, 1.0 | | The header is decoded in place, and the table is a plain array |
| Reading `schedstat` | 0.43, 0.08 | 0.48, 0.11 | The files stay open |
| Making messages | Below 0.1 | | None |
| The checker and the report | 0.2 | 0.2 | None |

`BenchmarkVerifyColdMessages` went from 80 to 61 ns for each message, at the median of 11 alternating runs. In the profile, decrypting takes about three times as long.

Two guesses showed no gain beyond the noise of that benchmark, and were dropped: ordering the receiver's record so that a message
touches two cache lines, with a prefetch; and a table of 1,024 windows in place of 8,192, which would also have weakened the check.

At the peak on 32 cores, one whole-machine profile gave the emulated links 3.0% of the samples, the receivers' probes 1.7%, the launcher 1.1% and the nodes' measurements 0.2%.
The largest part of the launcher is the listing of the streams every 5 s, with 0.45% and about as much in the managers. The checker runs after the nodes have stopped.
No part that could be removed reached 0.5%, so I changed none.
