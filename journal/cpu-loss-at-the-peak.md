# A second without half of the cores costs the peak long gaps, and at times messages

A tester of the core found that `78c6add` loses millions of reliable messages in `treecast-bench cpu-loss`. [In-order resumption](in-order-resumption.md) has the cause and the fix.

These runs alternated on one 32-core machine. In the first run of each build, its CPUs waited 25 to 44 s for the hypervisor; in the others at most 5 s.

| Case | Measure | `78c6add` | `b808cce` |
| --- | --- | --- | --- |
| `peak` | Longest gap, ms | 34,884; 185; 326 | 2,181; 349; 166 |
| | Without a fault, ms | 34,884; 74; 68 | 1,351; 349; 166 |
| | Reliable messages lost | 16.7 million; 0; 0 | 0; 0; 0 |
| | Cores | 30.7; 26.7; 26.9 | 28.8; 27.0; 27.6 |
| `cpu-loss` | Longest gap after the shortage, s | 23.7; 19.5; 24.5 | 9.1; 2.3; 2.1 |
| | Reliable messages lost | 12.9, 10.2 and 9.5 million | 1.4 million; 0; 0 |

So the fix costs up to 0.7 cores at the peak, and longer gaps without a fault.

## Where the messages go

I summed counters of all nodes in eight runs with experimental switches, on 25 and 32 cores. Each variant ran once, and the hypervisor withheld CPU time in two.

- No socket overflowed while deferral was enabled, yet repairs were up to a fifth of the traffic. Recovery itself makes those holes.
- Messages expire in the logs. Up to a dozen nodes lag or defer streams, and about 2,000 primary branches stay over 200 ms behind.
- A pacer holds 5 ms of its link's capacity, which probably limits a node that waits longer for a core. On 25 cores without deferral, five times that depth
  and fewer detours lost 0.6 million messages in place of 3.7. That is no fix, because a carrier's policer would drop such bursts.
- Without any deferral, the longest gap was still 2.3 to 6.5 s.

## Two fixes

A parent released its held log as soon as the child subscribed again. A child that joins at the newest packet asks for the rest just afterwards, so that came from
the source, ahead of other receivers' packets. The parent now keeps it (`TestChildThatJoinsAfterAnOutageIsRepairedFromWhatItsParentHasHeld`).
Nodes [next to an overload](lasting-overload-hurts-too-many-streams.md) also use the longest batches.

| `cpu-loss`, alternating on 32 cores | Before | After |
| --- | --- | --- |
| Reliable messages lost | 12,914; 5,085; 0 | 0; 0; 0 |
| Longest gap after the shortage, s | 3.0; 3.4; 2.8 | 1.3; 1.5; 1.5 |
| Cores | 27.8; 28.0; 26.3 | 26.5; 26.2; 26.5 |
| Wait for the hypervisor, s | 7.1; 1.6; 0.4 | 3.8; 0.3; 0.3 |

**Open:** the gaps exceed 300 ms. A host that is short of CPU time before the fault still loses messages: 0.5 and 5.7 million in two runs with only the longer batches.
`TestRecoveryFromStallsWithoutSpareCPUTime` shows the gaps and the loss in simulation.

**Cost.** All of the first 1,000 overload schedules passed before these fixes, and two failed afterwards. Both were [older defects of the repair queue](repair-queue-drops-and-repeats.md).

## Against the release, at `0c6edeb`

The runs alternated on 32 cores. The CPUs waited 470, 21 and 1 s for the hypervisor under the release, and 123, 6 and 1 s under this build.

| | `78c6add` | `0c6edeb` |
| --- | --- | --- |
| `peak`: longest gap, ms | 31,858; 220; 128 | 4,892; 183; 123 |
| `peak`: reliable messages lost | 19.4 million; 0; 0 | 156,505; 0; 0 |
| `peak`: cores | 27.9; 26.0; 26.3 | 25.8; 27.6; 28.0 |
| `cpu-loss`: reliable messages lost | 22.3, 11.3 and 6.4 million | 8,716; 0; 0 |
| `cpu-loss`: longest gap afterwards, s | 22.5; 25.8; 12.9 | 4.1; 1.7; 2.1 |

In the undisturbed runs, the fixes together cost 1.5 to 1.7 cores at the peak.

## Which limit discards the messages

I counted each packet that a log dropped before a guaranteed branch had sent it, in seeds 1 to 24 of `runStallSchedule`. Four seeds lose messages: 4, 10, 12 and 22.

- All 210 packets reached the log's age limit, `burst_ms` plus 2 s, in `Stream.evictPackets`: 179 at a relay and 31 at a source. None reached its size limit.
- All were on primary branches, and 186 on a branch that was deferred at that moment.
- Receivers skipped 179 packets, each after an `Expired` frame. None reached its own timeout.

So the loss is the documented end of a deferral. Every node defers the same few streams, which bear the whole shortage while the others catch up.
Real processes fit that: after the fault, the host stays over 90% busy for several seconds, and the runs with much loss have their longest gaps in the newest streams.
I have no such count from them, because Palomar's processes did not run properly on the eight cores that I tried it on.

| `cpu-loss`, alternating on 32 cores | `bd7f0b3` | With [feeds that yield sooner](feeds-fill-a-shared-host.md) |
| --- | --- | --- |
| Reliable messages lost | 388,897; 523,595; 4,202; 0; 0 | 83,819; 232,018; 0; 5; 0 |
| Longest gap after the shortage, s | 6.4; 5.8; 2.5; 2.6; 2.2 | 3.7; 4.7; 2.1; 3.3; 2.8 |
| Wait for the hypervisor, s | 30; 27; 6.2; 0.5; 0.6 | 30; 13; 1.2; 0.4; 0.5 |

The loss follows the hypervisor's wait more than the build. No socket overflowed, and no emulated link or policer dropped anything.

**Not tried,** because neither is small or safe:

- A longer retention for a deferred branch. It also sizes the logs' memory, the keys' lifetime and the receivers' timeouts, and growing logs cost CPU time.
- Ending a deferral before its oldest packet expires. Under a lasting overload, every deferred stream would return after 2 s and displace those of higher priority.

**Unexplained.** In the quiet runs, the longest gaps begin during the shortage, and some are in old streams, which are deferred last. They may wait for a repair or for the 2 s of a link's recovery.
