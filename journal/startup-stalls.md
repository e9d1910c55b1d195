# Relays that stall while their stream logs grow

## Problem

On a two-core virtual machine with a load average of 15 to 40 from other work, some runs of
`small-peak.jsonl` broke P2 without any fault: gaps of 350 ms and more, with false failovers. They
came in the first three seconds of the streams, or when re-protection put new streams on a relay.
There were two causes, one after the other.

## CPU share

The first guess was the garbage collector, because relays stalled in turn as their heaps grew. A
trace of each slow iteration showed something simpler: in 135 to 149 ms the whole process got 12 to
14 ms of CPU. Forced collections made it worse, but it also happened without them.

The runs had `nice -n -15`, to no effect. Each node has its own session, so Linux gave it its own
autogroup at nice 0, and the same share as each compiler. The launcher now copies its nice value to
each node's autogroup.

## Huge pages

The stalls remained. By then the logs were in slabs that other threads populate, on huge pages after
the first 8 MiB. Samples of `/proc/PID/task/*/wchan` showed threads of the stalled relays waiting in
`mmap`, in `mprotect` and in page faults. That fits `MADV_POPULATE_WRITE` holding the address space's
lock during a slow fault. In a separate test, the first 500 MB of small pages cost 2 µs of CPU for
each 4 KiB, and all later memory 12 µs, which is 6 ms for a huge page.

Three variants ran alternately, on the 12 creates of `small-peak.jsonl` alone, at a load of about 21:

| Variant | Longest gap in four runs, ms | False failovers |
| --- | --- | --- |
| Populated in advance, huge pages after 8 MiB | 178, 149, 193, 140 | 16 |
| Faulted on demand, small pages | 64, 75, 69, 124 | 0 |
| Populated in advance, small pages | 54, 57, 50, 60 | 0 |

## Choice

A node's first 128 MiB of logs have small pages, which covers every node of the small topology.
Relays with more traffic still get huge pages beyond that. Whether they stall in the same way on a
host with more cores was not measured here.

## Cold memory at Palomar's size

The first run of 120 full-rate streams on a new virtual machine collapsed while the streams started. Clearing new pages took
10 of its 32 cores. Touching and freeing memory before a run had not helped
([failure-detection.md](failure-detection.md#overload)), and now I saw why: the guest returns free pages to its host after 2 s.

| Option | Result |
| --- | --- |
| Each relay populates its largest possible log at its start | Not built. An idle relay would exceed 64 MiB |
| The launcher holds touched memory, and frees it as fast as the nodes allocate (`9930653`) | 0.4 cores for clearing pages, all of it for socket buffers. The longest gap during the start fell from 5.2 s to 52 ms |

Those are single runs on one machine, and it was no longer new in the second. In two alternating pairs after them, the old build
had no trouble at the start either. Builds without the reserve had collapsed or stalled there in the first full-rate run on each of three machines.
