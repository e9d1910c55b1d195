# The fixed cost of a node, and where the main job's time goes

## Where the time goes

`treecast-bench peak` after the changes below and in [stopped-feeds.md](stopped-feeds.md), from `perf` on a slow 32-core Zen 5 virtual machine with 0.1% steal time.
It took 24.4 cores, and its gap was 214 ms. On that machine `c0872c7` had 108 ms on 22.7 cores, and the build before these changes 490 ms on 24.8.
Faster machines give this build about 100 ms.

| Phase, ms | Half of the receivers | 90% | 99% | The last | The limit |
| --- | --- | --- | --- | --- | --- |
| Gap at the relay's death | 58 | 115 | 167 | 214 | About 15, plus a packet spacing of up to 50 at this rate scale |
| Detection | | | 68 | | 6: two hello intervals |

| Percent of the time | Computing | Sending | Waiting for a core | Idle |
| --- | --- | --- | --- | --- |
| Relays | 15 | 7 | 27 | 52 |
| Gateways | 8 | 0.5 | 41 | 51 |

| Work | Cores |
| --- | --- |
| Idle | 5.5 |
| Kernel send; receive | 3.5; 2.6 |
| The receive pipeline, mostly waiting for prefetches | 3.0 |
| Parking and waking the loop | 2.3 |
| Sealing and copying into batches; the link scheduler | 1.9; 1.9 |
| Opening payloads; headers | 1.9; 1.0 |
| Storing packets; delivering them | 1.3; 1.0 |
| The managers and all HTTP | 1.3 |
| The emulated WAN | 0.9 |
| The rest of the loop | 2.0 |
| The agent, Go's monitor thread and the rest | 1.8 |

No row dominates. The last receivers are behind the longest detours, of six to nine hops, whose feeds have yielded. Each hop costs its delay and a batch, in both directions:
4 to 6 ms on a fast machine, and 12 to 14 ms once the relays lag and batch for 8 ms. The relay that dies is also the one that lags most, and its lag lengthens its neighbours' suspicion timeout.

An earlier profile, at 7% steal time, had the same shape. `silent` took 13.5 cores there, where `c0872c7` took 8.4: nearly all of it wake-ups with cold caches.

## What no longer wakes a node

| Before | Now |
| --- | --- |
| An 8 ms tick, to detect pauses | A pause is the time since a Step was due. The longest sleep is the 24 ms of idle hellos |
| Each subscription was repeated after 400 ms of silence | A serial in the Ack tells that the parent's table has ended one |
| Markers of a silent stream left at once, at each hop | They leave with the next hello |
| A stream with two upstreams compared them every 100 ms, also if both were silent | Only while both deliver |
| A suspicion updated every stream with a branch on the link | Only those that it feeds |

Together with the gateway's event-driven step and the agent's delta reports, `silent` fell from 11.0 to 8.3 cores in one quiet pair of runs. The parts were not measured alone.
`TestSilentStreamsCostFewWakeUpsUpdatesAndDatagrams` guards the counts. What remains periodic: hellos, 42 a second for each link; markers, 5 a second for each stream; a gateway's history samples,
10 a second; table status, one in 4 s for each neighbour; and the watch's heartbeat.

## Goroutines beside the loop

In `peak`, the loops made 26,000 of 80,000 context switches a second. Go's monitor thread made 33,000, because each system call of another goroutine wakes it.
In one run each node drew every variant at random, and a regression on its traffic gave these effects, in thousandths of a core:

| Variant | Relay, of 201 | Gateway, of 78 | Kept |
| --- | --- | --- | --- |
| One history sample a second | -2.4 | -7.0 | For relays. A gateway samples on its loop, and still saves ten a second, which date its death |
| One table status in 4 s | -2.1 | -0.8 | While the neighbours agree |
| A timer slack of 2 ms, which slows the monitor thread | -1.8 | -3.0 | No: it would also delay the pacing of outputs |
| Two processors | -0.6 | -1.1 | No |
| Hellos every 24 ms from an end that sends no packet | -1.4 | -0.2 | No |
| A branch that yields is not scheduled (another run) | -0.1 | +0.2 | No |
| Payloads are prefetched while sealing, not while scheduling (another run) | +1.5 | +0.9 | No |

The same regression gave 2.4 µs for a packet into a relay, 1.1 µs for one out of it, and 2.3 µs at a gateway. An iteration costs about 100 µs at either.

## The recovery from a shortage of CPU time

[stopped-feeds.md](stopped-feeds.md) found the real cause, and removed the longer log.

A simulation of Palomar with 40 streams, in which the host loses half its cores for 1 s and a third of the nodes stop for up to that long. Gaps above 300 ms from 1 s after the shortage:

| Variant | Gaps |
| --- | --- |
| Windows and [deferral](deferral.md) | 188 |
| No deferral | 203 |
| A relay near an overload keeps 1.5 s more | 50 to 106 |
| It keeps 3 s more (chosen) | 17 |
| That, and no detour for a late parent | 18 |
| That, and no idle capacity for backlogs near an overload | 1 |
| No idle capacity, without the longer log | 100 to 340 |

Real processes disagreed. With the longer log, `cpu-loss` had gaps of 1.5 to 2.0 s after the shortage, against 2.2 to 3.8 s on another machine without it.
Withholding idle capacity gave 0.3, 3.7 and 6.3 s, so it was dropped. Without deferral the gaps were 2.6 and 3.4 s, against 2.4 and 2.9 s with it in the same runs.
Each run still has 120 to 200 false failovers. Keeping the cursors of a link that goes down, which would spare their rejoins, is untried.

## Detours on suspicion

The 2 s for which a node counts as overloaded also vetoed the detours on suspicion. The 99th percentile of the detection in `peak` was 42 to 55 ms with that veto,
and 23 ms in the quiet runs of `peak-without-feeds` without it. Such a detour now yields only to a present lag.

## Batches on a contended host

A node that waited for a core batched for up to 2 ms, or 4 ms at a gateway. Three quiet runs of each, alternating with twice those limits:

| | 2 and 4 ms | 4 and 8 ms |
| --- | --- | --- |
| `peak`: longest gap, ms; cores | 166, 258, 99; 25.1 to 25.7 | 175, 177, 147; 22.4 to 22.7 |
| `full-rate` | 206, 154, 114; 25.3 to 25.7 | 163, 159, 121; 22.9 to 23.4 |
| 99th percentile of the detection in both, ms | 22 to 50 | 30 to 46 |

The best gaps are with short batches, but those leave no margin: two runs of `peak` with 1.1% and 2.4% steal time collapsed, with gaps of 8.9 and 4.0 s and reliable loss.
With long batches, one run at 7% steal time kept every promise and another did not, with a gap of 5.6 s. On a third machine, three runs at 2% to 8% had gaps of about 5 s without loss, so the margin is still too small. From 10% on, every variant collapsed, as did `dbaeebd`.
Doubling only the gateways' limit ran only at such steal times. A node with a latency limit or a lease keeps the short batches.

With the [feedback loops](stopped-feeds.md) removed, short batches no longer collapsed, so the choice was measured again. Quiet runs of `peak` on two machines, with `c0872c7` at 84 to 92 ms and 19.7 to 20.9 cores:

| Relay and gateway, ms | Longest gap, ms | 99th percentile, ms | Cores |
| --- | --- | --- | --- |
| 4 and 8 | 209, 154, 256 | 114 to 116 | 20.5 to 20.9 |
| 2 and 8 | 125, 108, 127, 154, 132 | 82 to 96 | 22.1 to 22.9 |
| 2 and 4 | 98, 92, 209, 129, 100 | 75 to 106 | 23.5 to 24.5 |
| 2 and 4, with ticks at eight different phases | 125, 104, 97 | 76 to 85 | 24.9 to 25.9 |

The gaps above 125 ms that I traced were the two regressions in that entry. A relay now keeps 2 ms, and a gateway takes 8 ms from a mean lag of 1 ms.
Letting the feeds of the longest detours flow under contention added 3 to 7 Gbit/s and a core. It gave 97, 95 and 129 ms, against 104 and 97 without, so it was dropped.

At equal batches this build takes about 4 cores more than `c0872c7`. The two profiles differ by less than 0.4 cores in each function. The largest parts are the emulated links,
the deferred copy into batches of one size, the cache misses of the send path, the gateway's step and the agent.

## The worse runs

[docs/operating/performance.md](../docs/operating/performance.md#failover-gap) has the runs that alternated with `dbaeebd`. These are the others, on a host that withheld much of its CPU time.

| Case | Steal time, percent | Longest gap, s | Reliable messages lost |
| --- | --- | --- | --- |
| `peak`, short batches | 1.1; 10.3; 18.3 | 8.9; 11.1; 1.6 | 32,455; 85,048; 0 |
| `peak`, long batches | 15.8; 7.3; 7.4 | 11.0; 5.6; 0.27 | 21,857; 0; 0 |
| `full-rate`, short batches | 17; 2.1; 6.7 | 19.7; 0.16; 0.47 | 20 million; 0; 0 |
| `full-rate`, long batches | 21.9; 0.7; 6.1 | 26.9; 0.17; 0.24 | 40 million; 0; 0 |
| `full-rate`, `dbaeebd` | 0.2; 4.3; 16.9 | 0.10; 4.1; 37.3 | 0; 36,401; 15 million |
| `cpu-loss`, long batches | 15.3; 0.1; 1.1 | 34.1; 2.9; 2.4 | 6.6 million; 0; 0 |
| `peak-without-feeds`, long batches, on another machine | 1.2 | 0.45 | 0 |
