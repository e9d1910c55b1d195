# Measurements of earlier builds

These figures were in the manual and have not been measured again. Each section names its build.

## Changes on air

These figures are from release `c0872c7`.

The table is for Palomar's 400 peak streams, with the busiest relay (397 streams) down or drained. The runs use the
admission code in virtual time, so they do not depend on the hardware.

    go test ./internal/control/admission -v -run PalomarReprotection -palomar-capacity-scale 1

| | Palomar's capacities | Three times those |
| --- | --- | --- |
| Streams with a bypass | 390 | 397 |
| Entries of `exposed_failures`, summed over streams, before re-protection | 7,042 | 7,338 |
| The same after re-protection; 885 of them are unavoidable in this topology | 3,092 | 885 |
| Traffic that the bypasses add | 7% | 4% |
| Streams blocked in a drain with `--allow-exposed` | 37 | 0 |

At Palomar's capacities no scheme protects every stream without that relay: the
[lower bound](../docs/operating/planning.md#checking-a-workload) of the remaining backbone is a scale of 1.10.

On real processes on a 32-core machine, 56 streams of both modes filled a mesh of 8 relays until it
refused more, and delivered 1.8 Gbit/s at their full rates. They lost no datagram in 24 updates, drains and
defragmentations with the leader or a relay killed at one of four steps. The longest gap was 90 ms.
A link cut 10 s after a relay's death cost the covered streams no datagram either. After the churn of 1,000 further creates and the
deletion of every stream, each reservation was zero and each saved table empty.

    go test ./test/change -v -run FullBackbone -all-faults -churn-creates 1000 -max-gap 300ms -rate-scale 1

`-seed`, `-relays`, `-sites`, `-streams` and `-backbone-scale` change its network. The test stops on a
network where no request causes a defragmentation.

In simulation, 1,200 changes (900 of them with a fault at one of five steps), 200 runs of overlapping changes under random
faults and 100 second failures had no violation.

    go test ./internal/simulation -run 'ChangesLose|Overlapping|SecondFailureAfter' -change-seeds 20

## Backbone needed, with other planning methods

| Workload | Lower bound | Default | `--relax-disjointness` | `--no-defragmentation` | `--method greedy` |
| --- | --- | --- | --- | --- | --- |
| Palomar's peak | 0.763 | 0.80 | 0.80 | 0.84 | 1.25 |
| Palomar's day | 0.740 | 0.89 | 0.88 | 0.91 | 1.24 |
| germany50 | 1.301 | 1.37 | 1.37 | 1.39 | 2.29 or less |
| cost266 | 1.703 | 1.81 | 1.81 | 1.94 | 2.29 |
| janos-us | 1.630 | 1.71 | 1.71 | 1.79 | 1.74 or less |

The three columns with a flag are from release `c0872c7`, whose default needed 0.88 for the day and the same as now for the others.

## Backbone needed for other workloads

These figures are from release `c0872c7`. The workloads come from `treecast generate workload --seed N`, with the seeds 406137,
948939 and 683890, which played no part in tuning. The day adds `--streams 2000 --request-rate 0.11 --lifetime 1h`.

| Workload | Backbone scale, as a multiple of its lower bound | Refused demand |
| --- | --- | --- |
| Palomar's peak, also with 96 more seeds | 1.10 | None |
| Palomar's day | 1.257 | 0 to 0.4% |
| germany50 | 1.20 | None |
| cost266 | 1.235 | None |
| janos-us | 1.10 | None |
| All five, closer to the bound | 1.05; 1.10 for cost266 and 1.176 for the day | 0 to 3% |

The limit on the planner's work costs no capacity on average. In 18 cases on generated meshes, rings and oceans, at 1.05 and 1.15 times
the bound, the default refused from 2.5 percentage points less to 2.0 more than `--method full`.

## Planning speed

CPU time of the whole `treecast plan` command for each create, in release `c0872c7`:

| Network | Machine | Default | `--method full` |
| --- | --- | --- | --- |
| Palomar's peak at scale 1 | 32-core AMD EPYC, fully loaded | 8.5 ms | |
| 300 relays, 1,000 sites, 300 streams at scale 0.725, none refused | 2 cores | 21 ms | 710 ms |

## Failover gap at `79b422b`

The gap is the longest time between two in-order deliveries at any receiver, ahead of any playout buffer. No run in this table
had a violation or a false failover.

| Network and load | Longest gap, ms | Without a fault, ms | Cores |
| --- | --- | --- | --- |
| 8 relays, each killed in turn, timed by outside UDP clients | 22 to 34 | 10 | |
| Palomar, 25 streams at full rate | 41 to 71 | 21 to 29 | 15 to 16 |
| Palomar, 400 streams at a fifth of their rates | 113 to 156 | 66 to 84 | 25 to 26 |

    go test ./test -run '^$' -bench RelayFailoverGap -benchtime 1x
    treecast-bench failover --streams 25 --rate-scale 1 --duration 2s
    treecast-bench failover --duration 3s

Palomar's 203 processes share one machine, with [`SCHED_BATCH` and nice values](../docs/operating/emulation.md#emulated-links). Each run
has traffic from a fresh seed. It kills the leader, overloads a stream, kills and restarts the busiest relay, and cuts and heals the busiest link.
With 25 streams, the gap was 36 to 57 ms at the relay's death and 28 to 71 ms at the cut.

## Failover gap at `9313eee6`, run by run

To compare builds, these cases play the requests of `palomar-peak.jsonl` on the program that `--treecast` names. Each prints
the gap, the gap without a fault, the highest latency, the nodes' cores, `steal_percent`, the violations by kind and a summary of
[where the time goes](../docs/operating/emulation.md#where-the-time-goes). `--report PATH` saves the whole report. All but `silent` kill the busiest relay after 25 s.
`--fault pause` stops it instead, `--fault one-way-cut` cuts the busiest link, and `--network-seed` generates another network and peak of the same size.

| `treecast-bench` | Load |
| --- | --- |
| `full-rate` | The first 100 streams |
| `peak`, `peak-without-feeds` | All 400 at a fifth of their rates, with and without standby feeds |
| `peak-mixed` | `peak` with messages of 1,316, 1,328, 1,200 and 1,128 bytes, sent in frames at 25 to 60 a second. It needs a program that has `message_bytes` |
| `silent` | The same streams without data |
| `cpu-loss` | `peak`, with half of the cores lost for 1 s at 15 s. It needs root. Judge it by `reliable_lost_count` and `max_gap_after_cpu_loss_ms`, because `violation_count` includes the gaps of that second |

The first table is of `79b422b`. These are the cases of this release with `--duration 4s`, run by run, on one virtual machine whose hypervisor withheld a varying share of the CPU time (steal).
Nodes keep only a part of their [standby feeds](../docs/internals/failover.md#standby-feeds) at these loads, and a gap at the peak includes the 26 ms between the packets of the slowest streams.
No run lost a reliable message, and only the one at 6.2% steal broke a promise.

| Case | Steal, percent | Longest gap, ms | Without a fault, ms | Cores |
| --- | --- | --- | --- | --- |
| `peak` | 0.3; 1.0; 2.8 | 96; 109; 148 | 96; 90; 101 | 23.5 to 25.6 |
| `peak-mixed` | 0.1; 1.7; 1.9 | 114; 211; 172 | 98; 109; 103 | 24.6 to 25.5 |
| `full-rate` | 0.1; 1.3; 6.2 | 106; 136; 297 | 106; 74; 270 | 23.7 to 25.6 |
| `full-rate` with `c0872c7` | 0.3; 0.4; 1.4 | 85; 82; 85 | 41 | 21.1 to 21.7 |
| `full-rate --fault pause` | 0.2; 0.3; 0.5 | 73; 90; 123 | 54; 61; 83 | 24.4 to 26.2 |
| `full-rate --fault one-way-cut` | 0.1; 0.1; 0.9 | 70; 77; 96 | 62; 65; 70 | 25.4 to 26.2 |
| `full-rate --network-seed 11` | 0.4; 0.6; 0.8 | 126; 167; 130 | 81; 77; 87 | 26.0 to 26.9 |
| `full-rate --streams 25` | 0.3; 0.9; 0.9 | 36; 38; 41 | 24; 24; 32 | 14.3 to 15.2 |

On a slower machine with at most 0.4% steal, `peak` had gaps of 127 to 187 ms and once some late delivery. `full-rate` had 132 to 238 ms in five runs, where `c0872c7` had 101 in one.
There `cpu-loss` lost no reliable message, but had gaps of 785 to 955 ms from 1 s after the shortage, and 53 to 129 false failovers.
From about 10% steal on, `peak` and `full-rate` can collapse and lose reliable messages.

On other machines with less than 2% steal, `peak` had gaps of 202 and 380 ms on 26 cores with `dbaeebd`, and 84 to 92 ms on 20 to 21 with `c0872c7`. `silent` takes 7.1 cores, and took 11 to 12 with `dbaeebd`.

The highest latency in the Palomar runs was 890 to 950 ms, because the source [shapes](../docs/internals/failover.md#keeping-paths-in-step) the burst of the
overloaded stream. With the relay's death as the only fault, it was 92 ms for the first 25 streams of
[`palomar-peak.jsonl`](../internal/emulation/workload/examples/palomar-peak.jsonl) and 206 ms for all 400, in one run each.

## Streams on one detour

    go test ./test -run '^$' -bench DetourSpread -benchtime 1x

200 streams of 4 Mbit/s switch to the same detour, on links that are 94% reserved. In five runs on Zen 5 at `c0872c7`, the last stream's gap
exceeded the first's by 3 to 9 ms.

## Every failure in simulation, without standby feeds

| Standby feeds | Longest gap, ms | Median over the failures, ms | Failures above 25 ms |
| --- | --- | --- | --- |
| On | 30 | 16 | 11 |
| Off, with the plans of an earlier release | 72 | 42 | 456 |

## One relay with one shard

| | 8.1 Gbit/s out | Saturated 1 Gbit/s link | Idle, with 11 links |
| --- | --- | --- | --- |
| Cores | 1.20 (1.12 to 1.26) | 0.35 (0.33 to 0.36) | 0.036 (0.031 to 0.037) |
| Latency, median | 0.89 ms (0.82 to 0.93) | 0.58 ms (0.56 to 0.58) | |
| Latency, 99th percentile | 3.5 ms (3.4 to 4.3) | 1.5 ms (1.3 to 1.6) | |
| Peak resident memory | 202 MiB (180 to 210) | 125 MiB (119 to 128) | 35 MiB |

These figures are of an earlier release, with one message size. [Shards](../docs/operating/performance.md#shards) has this release's. An idle relay now has up to 54 MiB, and its CPU time is that of `dbaeebd`.

## Full size

| Build | Withheld from the worst host | Delivered of 151.8 Gbit/s | Reliable messages lost | Best-effort messages lost | Longest gap of the median receiver, ms | Longest gap, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `980fa34` | 21% | 151.7 | 0 | 17,429 | 70 | 1,046 |
| | 36% | 151.1 | 0 | 294,892 | 58 | 2,263 |
| | 42% | 150.8 | 0 | 63,837 | 80 | 2,705 |
| `d44955b` | 13% | 151.9 | 0 | 0 | 56 | 192 |
| | 26% | 149.2 | 1.6 million | 1.2 million | 80 | 9,464 |
| | 58% | 149.2 | 0 | 261,899 | 80 | 9,808 |

Every run broke a promise, the best one only with a latency that rose by up to 326 ms at two receivers.

## Endpoints

Gbit/s for each core in `BenchmarkEndpoints`:

| Kind | Input | Output |
| --- | --- | --- |
| UDP | 1.54 (1.45 to 1.61) | 2.50 (2.33 to 2.56) |
| Native | 0.93 (0.88 to 0.96) | 1.27 (1.24 to 1.33) |
| SRT listener, encrypted | 0.39 (0.38 to 0.45) | 0.47 (0.46 to 0.57) |
| SRT caller, encrypted | 0.40 (0.39 to 0.42) | 0.51 (0.51 to 0.52) |

On two cores of a busy machine, in alternating runs, `dbaeebd` had a UDP output of 0.81 to 0.94 and `9313eee6` one of 0.61 to 0.78. The inputs were 1.12 to 1.37 and 0.93 to 1.21.
So most of the difference from the table is the machine.

The input's gateway also sends a standby feed. The SRT rows are from a machine that other work shared. The UDP row is of `dbaeebd`: on the shared machine, the output is now a quarter lower and the input an eighth.

On that machine, a gateway with 150 encrypted SRT outputs and 600 Mbit/s needed 1.1 to 2.4 cores, depending on the other load. `dbaeebd` needed 2.3 to 3.6,
and one `srt-live-transmit` for each stream 3.4 to 4.2.

## Gaps behind the playout buffer

Behind the playout buffer, an outside receiver of an evenly paced 8 Mbit/s stream on the small topology
saw no gap above 20 ms in 71 of 72 kills, pauses and cuts, and one of 24.9 ms. Most gaps were 5 to 8 ms.
These are twelve runs at `c0872c7` of `go test ./test -run PlayoutHides -max-output-gap 20ms -v`, which uses the automatic
latency and 400 ms, on two cores.

## Memory over time

`treecast-bench soak` follows the relays' memory through 30 minutes of churn and faults. One run at `c0872c7`, with
`--rate-scale 0.2` on four AMD EPYC cores, had 1,080 streams and 60 faults. It had no violation,
no false failover and a longest gap of 100 ms. The relays' mean resident memory was 51.3 MiB in the first of six periods and
53.4 to 53.7 MiB in the others. The highest sample was 57.3 MiB.

## `79b422b` against `c0872c7`

These runs of `c0872c7` alternated with those of `79b422b`. That release has no standby feeds and does not shape bursts. Its emulated nodes
had loop periods of 1 to 4 ms in place of its default.

| Measure | `c0872c7` | `79b422b` is |
| --- | --- | --- |
| Gap with 8 relays | 77 to 78 ms; 9 to 10 without a fault | Better |
| Gap on Palomar with 25 streams | 72 to 76 ms; 17 to 31 without a fault; 9 to 11 cores | Better, with more CPU time |
| Gap on Palomar with 400 streams | 90 to 102 ms; 56 to 58 without a fault; 21 to 22 cores | Worse |
| Highest latency with an overloaded stream | 110 to 165 ms | Worse |
| Highest latency with only the relay's death | 138 ms with 25 streams, 172 ms with 400 | Better with 25, worse with 400 |
| Throughput for each core on the faster machine | 3.10 to 3.77 Gbit/s, at a loop period of 2 ms | Worse |
| One relay at 8.1 Gbit/s | 1.03 cores (1.00 to 1.08); 99th percentile 3.1 ms (2.9 to 3.2) | Worse |
| One relay on a saturated link | 0.34 cores (0.31 to 0.35); 99th percentile 1.2 ms (1.2 to 1.3) | Worse in latency |
| An idle relay | 0.080 cores (0.077 to 0.086) | Better |
| UDP and native inputs | 1.64 and 1.03 Gbit/s for each core | Worse |
| UDP and native outputs | 2.17 and 1.09 | Better |
| SRT inputs | 0.46 | About the same |
| SRT outputs | 0.48 as a listener, 0.50 as a caller | Worse |

## Sweeps of the simulation

At `41a2d1d`, the first 4,000 wide schedules pass. At `6ae24a0`, so do the first 1,000 combined schedules, 300 of `TestOverloadSchedules`, in which nodes lose CPU time for up to 1 s,
and 40 of `TestPrioritiesUnderLastingOverload`. The remaining results are from earlier releases.
10,000 schedules in which the gateways of [pairs](../docs/using/pairs.md) fail without a manager pass.
All 520 single failures of the Palomar network pass, with its 400 streams at a rate scale of 0.04. The longest
gap is 176 ms, of which up to 132 ms is packet spacing.

## Faults of the managers on real processes

Six simultaneous runs of 104 faults and about 11,200 requests each, on 32 AMD EPYC cores, were all linearizable.
From a fault on the leader to the first acknowledged change, the median is about 0.65 s. The longest was 1.89 s, against the
test's limit of 2 s. Those runs are from commit `a72ee1a` or earlier, in which a node's watch timed out after 1.5 s. With the current
timeout of 1 s, five pauses on two cores took at most 1.05 s, and five partitions at most 1.23 s.
After a pause, that time excludes any period in which the new
leader already answers but the deletes of all five streams still wait at the paused one. A client
notices a paused manager within 2 s.

After a stall of the leader's disk, another leader acknowledged a change within 2.5 to 3.0 s.

In release `c0872c7`, `-run Stable -stable-duration 5m` saw no election on two cores that also ran 16 busy loops.
