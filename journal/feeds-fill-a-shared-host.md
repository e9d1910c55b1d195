# Standby feeds left a shared host no CPU time for a failover

**Found by** `treecast-bench peak`. On a quiet 32-core machine, `bd7f0b3` had gaps of 194, 457 and 150 ms, and nine violations in the second run.
`78c6add` had 145, 121 and 150 ms, on 1.3 cores less. On a slower machine, `bd7f0b3` kept every promise in only two of ten runs, and lost reliable messages in five.
The CPUs waited at most 2.4 s for the hypervisor in two of those five.

**Cause.** `78c6add` drops a node's feeds as soon as it [waits for a core](event-loop.md#standby-feeds-on-a-contended-host). [Deferral](lag-and-deferral.md) replaced
that with a controller, which admits feeds until datagrams wait 2 ms. It thus held the host at about 90% or more, with up to 16 Gbit/s of feeds.
The last creates, a failover or the new plans after it then saturated the host before the feeds had yielded.

**Fix.** The release's condition is back, with its thresholds. It now makes all feeds yield through that controller, which also restores them.
`TestHostIsContendedOnlyIfABusyLoopWaitsForACore` and `TestFeedsYieldOnAContendedHostAndReturn` cover the two halves. The simulation has no such wait, so only the benchmark shows the symptom.

| `peak`, alternating on 32 cores | `bd7f0b3` | With the fix |
| --- | --- | --- |
| Longest gap, ms | 5,449; 1,281; 154; 235; 187; 164 | 624; 122; 109; 168; 128; 109 |
| Violations | 9,521; 6,161; 0; 16; 0; 0 | 85; 0; 0; 0; 0; 0 |
| Reliable messages lost | 3,888 in the first run | None |
| Cores | 26.9 to 28.1 | 25.6 to 27.3 |
| Wait for the hypervisor, s | 7.9; 6.5; 0.9; 0.3; 0.4; 0.5 | 10.0; 6.7; 0.4; 0.4; 0.4; 0.3 |

Two more comparisons alternated likewise. No run of `bd7f0b3` or `4527015`, which has the fix, lost a reliable message.

| Case | Build | Longest gap, ms | Violations | Cores | Wait for the hypervisor, s |
| --- | --- | --- | --- | --- | --- |
| `peak` | `78c6add` | 46,763; 130; 113; 125 | 406,710; 0; 0; 0 | 29.4; 26.6; 25.8; 25.7 | 149; 3.5; 0.9; 0.4 |
| | `4527015` | 160; 189; 113; 130 | 0; 12; 0; 0 | 26.0; 26.7; 25.8; 25.9 | 3.0; 7.0; 0.3; 0.5 |
| `full-rate` | `bd7f0b3` | 989; 418; 587; 353 | 2,467; 171; 322; 14 | 25.0; 25.4; 25.8; 26.5 | 90; 34; 44; 1.4 |
| | `4527015` | 364; 208; 213; 132 | 1; 37; 0; 0 | 23.9; 24.8; 24.6; 25.4 | 85; 14; 42; 2.2 |

**Cost.** On a contended host, failovers have no feeds, as in `78c6add`. On a faster machine they had [shortened the gap](lag-and-deferral.md#on-real-processes) at full rate.
The fix has not run on the slower machine.

**Wrong guess.** Gaps of 310 and 457 ms fitted a detour that replays a relay's cache of 450 ms. In later runs, a longest gap above 250 ms came before the kill or at least 0.9 s after it.
