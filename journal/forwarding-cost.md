# Where the data path's CPU time went

## Problem

I expected the cipher to dominate. The first run of Palomar's 400 creates on 32 cores took 19 cores at a
rate scale of only 0.08, and collapsed at 0.2. That is 10 µs for each packet and hop, against a roofline
of 1.2 µs. The cipher was 15% of the busy time. Functions that only follow a pointer, such as
`followUpstream` and an idle output's `Flush`, were more: six processes share each core, so each finds its
caches cold at every tick. One relay alone also collapsed at 8 Gbit/s, with page faults and the garbage
collector at the top of its profile.

## Each change by itself

The creates at 0.08, one run each, in this order on one machine. Its host took up to a fifth of the CPU time
and every run had false failovers, so a step under one core is not significant.

| Change | Cores |
| --- | --- |
| Before | 24.5 |
| [Aligned ticks](event-loop.md) | 22.9 |
| A gateway steps only the receivers that have work | 19.0 |
| The log and the first upstream inside the stream's struct | 18.2 |
| Logs in slabs outside the Go heap | 18.1 |
| [AES-128](link-cipher.md) | 17.8 |
| The emulator stores delayed datagrams contiguously | 16.8 |
| The Go heap on huge pages (`0ff47cc`, removed in `6653d85`) | 16.2 |

Slabs saved no CPU here, but took the longest gap from 687 to 262 ms. Huge pages for the heap lost because
their faults land on the event loop. Four later changes were measured only together with the rest: more
inline state, no copy of an emulated datagram that is already due, fewer reports and table saves, and
touching memory before a run.

All together, alternating with `3c43d60` at 0.1 on a quiet machine: 26.5, 21.6 and 21.1 cores before, and
14.9, 15.4 and 13.9 after. False suspicions fell from 3,507, 155 and 183 to 0, 1 and 0. A scale of 0.2 also
needed a change of [scheduling](host-scheduling.md). For 120 streams through one relay, alternating with
`4775c7e`: 1.79, 2.08 and 2.23 Gbit/s for each core before (3.0, 3.6 and 4.0 times SRT), and 2.86, 2.71 and
2.83 after.

## Page faults

| First touch of 4 KiB on the 32-core virtual machine | µs |
| --- | --- |
| In a huge page that the guest has used before | 0.2 to 0.5 |
| A small page that the guest has used before | 2.1 to 2.5 |
| Memory that the guest has never used | 10 to 20 |

A busy relay's logs grow by 75,000 pages a second for three seconds. Other threads now populate slabs
ahead of the loop. My first version touched the pages from goroutines, which can hold every processor of the
runtime; `MADV_POPULATE_WRITE` releases the processor. `emulate` also touches a run's memory before the
nodes start. [startup-stalls.md](startup-stalls.md) has the reason for small pages on small nodes.

With the logs on the heap, the memory limit needed a GC percentage of 8 (`fc95c73`, removed in `6653d85`),
and marking took 18% of a relay's time while its logs grew. Off the heap, a fixed 200 is enough.

## More than one core for a relay

One loop used 0.47 to 0.59 cores at 3 Gbit/s out, so it could not reach 8. Sharding streams over several
loops would split each link's scheduler, session and liveness, so I did not build it. Sealing and sending are
most of the work and touch only one peer's state, so above 3.5 Gbit/s the loop shares the peers of each step
with two workers. That holds 8.1 Gbit/s on 1.7 to 1.8 cores, against a goal of 1.5.

## Headroom that is left

- Receiving is still serial, and the loop waits for the workers. At 8 Gbit/s an iteration takes 1 to 1.7 ms,
  so latency there is several times that of a relay at 1 Gbit/s.
- A hop costs 3.7 µs in the 120-stream run and 4.4 µs at Palomar's size, about a third of the roofline.
  Decrypting a batch first and then prefetching the state of its streams would overlap the remaining cache
  misses. I did not try it.
- On the machine of the roofline, the cipher and the kernel alone need 15 cores at a scale of 0.5 and 30 at 1.

## Memory over 30 minutes

The first soak ran (`treecast-bench soak --rate-scale 0.2 --seed 2415368901` at `834ef5c`), on two cores that other
work kept at a load average of up to 38. The nodes were starved: 2,173 false failovers, 5,648 violations and
gaps of up to 36 s. It therefore does not count as a pass. In its six periods, the relays' mean resident memory was
39, 46, 47, 49, 51 and 51 MiB, and the highest was 61 MiB. That is within the limit, but it does not prove that
memory is flat.

The second (`--rate-scale 0.2`, seed 3628450118, at `ec06507`) had an idle 4-core virtual machine and passed: 1,080
streams, 60 faults, no violation, no false failover and a longest gap of 120 ms. The mean resident memory was 29.7,
32.4, 33.0, 33.6, 34.7 and 34.8 MiB, and the highest was 37.9 MiB. The mean still rose in every period, by 2.4 MiB
from the second to the last, so 30 minutes cannot exclude a slow leak.

## Second round

Palomar's creates at a scale of 0.2 on 32-core Zen 5 virtual machines. The same binary took 15 to 24 cores on different
machines, so each pair of figures is from one machine.

| Change | Before | After |
| --- | --- | --- |
| [Seal at the source](link-cipher.md#sealing-once) | 19.1 cores | 17.5 |
| Authenticate a batch's headers first, then prefetch its streams' state in three passes | 17.5 | 15.3, 15.5 |
| Relays at a 2 ms period, not 4 ms ([why](failure-detection.md#from-155-to-100-ms)) | 18.4, 18.5 | 19.3 |
| Gateways on alternate ticks (not kept) | 19.3 | 20.3 |
| Each process pinned to four cores (not kept) | 18.7 | 18.8 |
| Each process pinned to one core (not kept) | 18.7 | Collapsed: the load is too uneven |

With 100 streams at full rate, none of these moved the total beyond the noise (18.4 to 19.5 cores): markers that share a
datagram, `REP MOVSB` for the copies into logs and into the emulator, and prefetching whole delayed datagrams. The shared
datagram stays, because a burst of generations multiplies the markers.

Gateways stalled for up to 165 ms with 1,000 page faults in one iteration. A preempted loop kept its old clock reading, so
every newer datagram looked early and was copied into emulator chunks that grew by `append`. The loop now reads the clock for
each batch. A relay also populates its first 24 MiB of logs before it has links.

Without the cipher, the two send workers cost more than they saved: 8.1 Gbit/s took 1.39 cores with them and 0.78 without,
with a 99th percentile of 3.5 and 4.6 ms. They now join only when one loop's batches have grown.

Prefetching a source's state and the next free log buffer, alternating on Zen 3: 120 streams through one relay went from
2.29, 3.39 and 3.07 Gbit/s for each core to 3.91, 3.16 and 3.59. I also tried sending to a gateway only as often as it reads. The
host withheld a third of the CPU time in that comparison, so it has no result, and I did not keep it.

What is left has no peak. Of 17 cores, the kernel has 6.4, opening payloads at the receivers 1.5, sealing and opening headers
1.3, copies 1.0, and waiting for prefetches 1.2. An idle cluster takes 3.4 at a 4 ms period.

## Third round

Whole runs differ by more than most changes gain. So all nodes read switches from shared memory, which changed every 0.2 s
in one run, and each figure is the median ratio of about 25 pairs. That resolves about 1%. For the two marked rows, half of the nodes had the change
in one run and the other half in the next. Zen 5, with the creates at 0.2 or 100 streams at full rate.

| Change | CPU time | Kept |
| --- | --- | --- |
| A delayed batch stays in its read buffer, and reaches the emulator when it is due (`ea63145`) | -6.2% | Yes |
| Send each large batch before building the next (`ac1c947`) | -1.5%, -0.3% | Yes |
| Relays at a 4 ms period | -13% | No: about 20 ms more gap |
| Relays send only at every other tick | -3.5% | No, for the same reason |
| The same only towards gateways | +0.5%, +2.1% | No: the packets are cold by then |
| The Go heap on huge pages (halves) | -2.5% | No: slow faults on the loop |
| Profile-guided optimization (halves) | -1.8% | No: 50 s more for a clean build on two cores |
| Prefetch whole delayed datagrams | -1.1% | No |
| Read one batch at a time | -0.4%, -0.5% | No |
| Four packets for each visit of a flow | +0.3% | No |
| Raw `clock_nanosleep` | +1.4% | No |

The changes that were not kept were switches in a patch, and are not in the history. The first row saves time only in emulation.
It also makes a cut drop the batches that are already on the link.

## Fourth round

Switching all nodes at once left 1.5% of noise from the host. Now half of the nodes get a change for 60 ms, and then the other
half, which resolves 0.5%. Zen 5, with the creates at 0.2 and at 0.4; a single figure is at 0.36, or for huge pages at 0.2. The switches
and scripts are in `a232c07`, removed in `618e5ba`. That commit also has most of the switches of the third round.

| Change | Relays | Gateways | Kept |
| --- | --- | --- | --- |
| Prefetch between the cipher calls, not in three passes (`1553fc3`) | -0.6%, -1.8% | -0.1%, -1.2% | Yes |
| Prefetch the next packet's payload there (`1553fc3`) | -1.7%, -2.3% | -1.3%, -3.4% | Yes |
| The scheduler prefetches for the next four flows (`2b385ef`) | -3.4%, -3.0% | -0.6%, -0.2% | Yes |
| A borrower prefetches its next packet (`2b385ef`) | -0.5%, -0.8% | +0.5%, +0.1% | Yes |
| The heap on huge pages, populated at the start (`926af76`) | -2.5% | -3.6% | For emulated gateways (`31861a0`). It adds 6 to 10 MiB to a relay |
| Log a packet after sending it, with non-temporal stores | -0.6% | | No |
| The same with ordinary stores | +1.9% | | No |
| Skip the unused native output and every flush | | -2.8% | No: that is an upper bound, and the output must still see each message's time |
| Do not read the timer before sleeping | -0.4%, -0.4% | -1.2%, -0.9% | No: it can miss a tick |
| Send to gateways at every other tick | +0.2% | -0.9% | No |
| Prefetch the send buffer | +1.3% | +1.0% | No |
| Prefetch only the round keys that AES-128 uses | +0.4% | +1.9% | No |
| Twice the read limit, or nine times the retained buffers | +0.2%, +0.1% | -0.4%, +0.1% | No |

Trivial functions cost up to 1 µs for each wake-up, so I expected TLB misses to dominate. But huge pages for the logs and for the
program's text changed nothing. Longer periods also gain less than I thought: 8 ms for every node saves a fifth for each packet.
With warm caches this machine needs 0.6 µs to open a payload and 7 µs for each kernel batch. That, the headers and the wake-ups
are about 8 of the 18 cores at 0.2.

## The sources' prefetch

`treecast-bench peers` needed a tenth more CPU time than with `dbaeebd`. Profiles of its four nodes put all of that in the source gateway, and there in the first access to each
stream's state: the split into pipelines had dropped the prefetch of the next sources. With it, the source took 0.44 cores instead of 0.58, in one run each, against 0.50 with `dbaeebd`.
The whole case stays at 3.1 to 3.4 times SRT on a busy machine. Each relay there takes 0.26 cores for 40,000 packets a second, of which 43% is system calls and 17% the Go scheduler.
