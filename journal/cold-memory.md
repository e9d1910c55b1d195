# The cost of cold memory in a virtual machine

## Problem

`peak` took 25 cores where the first release took 21, and no function had more than a tenth of a profile. A relay needed 3.9 µs for each packet that it sent.
Counters showed no waste in system calls. In one iteration a relay parked once, read 6.6 messages in 2.3 calls, and sent 8.5 messages, one for each link with traffic.

A chain of dependent loads showed what the time is, on the 32-core Zen 5 virtual machine under load:

| Memory | ns for each load |
| --- | --- |
| 256 KiB; 768 KiB | 9; 30 |
| 4 MiB, so the third-level cache does not help | 226 |
| 512 MiB on huge pages; on small pages | 379; 713 |

Each iteration starts with cold caches and a cold TLB, so one dependent access costs as much as opening a payload.

## Method

Two clusters of 8 relays and 16 sites ran at once on the same eight cores, one for each build, with 300 streams at a fifth of their rates or 75 at up to 1.5 times. The figure is the nodes' CPU time in 9 s.
Equal builds differed by 5 to 7%, because one cluster or the other fell into 8 ms batches. With the intervals fixed at 2 and 4 ms and without standby feeds, they differed by 0.5%.
Small changes were switches that each iteration drew at random.

## Each change by itself

| Change | Relays | Gateways | Kept |
| --- | --- | --- | --- |
| 12 MiB of the heap on huge pages, collapsed at the start | -4.0% | -4.7% | Yes. It adds no memory to a node with streams |
| 20 MiB | -4.8% | -3.7% | No |
| All peers are scheduled before any transmits, and payloads are prefetched while sealing | -3.0%, -2.3% | -1.1%, -1.5% | Yes |
| Prefetches three packets ahead, no read of the ring of keys, and a prefetched upstream | -1.5%, -3.4% | -1.2%, -2.5% | Yes. In batches of 8 ms at 7.5 Gbit/s, 9% against the time in the kernel |
| All logs on huge pages, at 1.5 times the rates | -3.5%, -3.0% | -3.9%, -2.1% | For relays. A gateway has no spare slabs at first, so its loop would take [slow faults](startup-stalls.md) |
| Each link's peer, session, keys and emulated circuit prefetched at the start of an iteration; an iteration's time in `full-rate --streams 55` | -2.4% | -1.9% | Yes |
| The program's text on huge pages | -0.5% | -1.6% | No: it depends on the file system |
| A timer slack of 1 ms, which slows the runtime's monitor thread | -0.5% | -2.2% | No: it delays paced outputs, and a build with cgo cannot set it for that thread |
| Profile-guided optimization | +0.1% | -0.6% | No |
| Log buffers in the order of their addresses | -0.6% | 0 | No |
| No copy of a path after a narrow store | -0.2%, -0.7% | +0.2% | No |
| The probe's gap tracker and two new fields of a receiver in prefetched memory | | -1.5%, from profiles | Yes |
| A loop with rare events waits for one before it sleeps out its interval, in `peers` | -1%, with 7% fewer wake-ups | 0 | No |

Prefetching while sealing had [lost](fixed-cost.md#goroutines-beside-the-loop) by itself. The kernel's copies for one link evicted the branches of the next, so the scheduler still waited for memory.
I had expected the order of the log buffers to matter, because it saves two of three misses of the TLB.

The heap had huge pages [before](forwarding-cost.md#fourth-round), but only in the emulator. `MADV_COLLAPSE` leaves the mapping's flags alone, so no later fault takes a huge page on the loop.
The runtime returns what an idle node does not need, and that part comes back as small pages.

## What is left

The kernel has 46% of a relay's time and 31% of a gateway's. Opening payloads has 9 to 12% of a gateway's, with the standard library's 128-bit instructions.
A third of a gateway's context switches are not its loop's. They belong to the ten saves a second that date its death, and to the monitor thread that each one wakes.
