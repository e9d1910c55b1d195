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
