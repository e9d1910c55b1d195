# Checking the promises on the new data plane

Restoration, takes, link windows and catch-ups replaced much of the data plane. A model that wrote none of the product listed the promises
anew and checked them from outside, with Python clients that use only the CLI, the HTTP API and sockets. The clients are not in the repository.
[Earlier checks](independent-check.md) used the same approach.

## The promises

| Promise | Check on the clients' record |
| --- | --- |
| P1: acknowledged changes survive, and requests are linearizable | A search for a legal order of concurrent requests, while managers are killed, paused, isolated and restarted on old or empty disks |
| P1: no link is overbooked, no address has two holders, and only pre-emptible streams are displaced | Recomputed from the listed plans and links |
| P2: a compliant stream gets its rate | Four streams at up to 97% of their rates, beside a sender at 10 times its rate or more |
| P3: one failure costs at most 300 ms, and no reliable message | Every byte and sequence number, with the kernel's arrival times and `latency_ms: 0` |
| P3: a pair's takeover repeats little, and a merge loses nothing | The same, while either gateway of either pair fails |
| P4: streams, failover, bookings and takes need no manager | The same, with every manager dead |
| P5: a receiver that has a path resumes within 1 s, without loss | Two to five overlapping faults that leave a path, also off both trees |
| A cut-off receiver gets up to 10 s of backlog, and delays no other | Cuts, pauses and partitions of 2 to 9 s |
| A short stall breaks no promise | Nodes are stopped for up to 30 ms at a time, for 40% of the time |
| An output gets only the stream that the requests give it, and a removed or suspended one gets nothing | A model of takes, releases and changes, also with stale tables |
| States, alarms, events and the history agree with the decoder | Each loss must have an incident |
| `dbaeebd` upgrades on air in any order, and rolls back until `raise-version` | The manual's rolling restart of 12 or 13 nodes, under three merged streams of 16 Mbit/s in all and a create each second |

The checks can fail. Each run of the mixed-fault client edits its own record in eight ways, such as a lost, repeated, altered or late
message, a missing stream and an overbooked link, and requires a finding for each. The upgrade check reported the outage of a double cut at cluster version 3, which has no restoration.

Up to eight clusters shared eight cores of a busy 32-core machine, which stalled for 20 to 100 ms in most runs and for up to 500 ms in some.
Not checked: rates above about 40 Mbit/s for each node outside the stall runs, SRT under random faults, several hosts, and security.

## The defect

**A merge loses the backlog of a cut-off receiver if its source gateway changes meanwhile.** One partition run lost 445 reliable messages when a stall of the host
caused a takeover. The smallest reproduction cuts a site off for 4.6 s, and pauses the source gateway for 300 ms in the middle. All 888 messages of the outage are lost,
also those that the backup source originated. The history has the errored seconds, but as a `source-switch` with a `lost_count` of 0.
Without the pause nothing is lost. `dbaeebd` behaves the same. It is [open](../docs/known-issues.md#source-gateways-that-fail-or-stall).

## Results

The first pass ran from `9313eee6` to `a556bca1` while fixes landed, and the second on `67295a77`, after the last change of the product.

| Runs | First pass | `67295a77` |
| --- | --- | --- |
| Fixed scenarios of faults under load | 20 of 20 pass | 20 of 20 |
| Reproductions of earlier defects, 107 in all | 104 pass, five of them not in every run. The other three are below | The 14 that ran pass |
| Random changes and faults, checked at the outputs | 24 of 36 seeds, and all 36 with the corrected checker | 2 of 3, and all 3 |
| Random concurrent requests | 29 of 31 seeds, and all 31 with the corrected checker | 2 of 3. The third is below |
| Mixed faults, restoration and takes | 33 of 36 | 7 of 7 |
| Upgrades from `dbaeebd`, with at most two clusters on the cores | 4 of 4, two of them rolled back. One restored a backup of version 3 and raised the version again | 2 of 2 |
| The same, with four clusters | | 2 of 2, as for a rolling restart of `dbaeebd` alone |
| The same, with six clusters | 0 of 2 | 1 of 5 |

Each passing upgrade ended with a relay's death. Four also had both planned paths cut with the managers paused, and restoration resumed delivery within 240 ms.
The README's `demo` passed in a fresh clone of `a556bca1`, and as an installed binary outside it.

**An upgrade needs spare CPU time.** With the cores about 85% busy, nodes stalled for up to 180 ms and the source pair changed its gateway repeatedly.
Four runs of `67295a77` then lost reliable messages of merged streams, up to 2 s at a time, and one repeated 950 ms. Two of them failed in the same seconds, and most of the loss came while the
source gateways still ran `dbaeebd`. As a control, three clusters ran the rolling restart side by side: `dbaeebd` alone and `9313eee6` broke the limits but lost nothing, and `67295a77` passed.
One control does not rule out a regression. The losses were not traced to one mechanism.

## Failures that were not the product's

| Failure | Cause |
| --- | --- |
| Random changes: a loss after an update with `take_outputs` | The checker expected the update to take back outputs that it does not name, as `dbaeebd` wrongly did. The corrected checker passes every such record |
| Random changes: no `stream-started` event | The booking was pre-empted for its whole period |
| Random requests: a shared relay and no `exposed_failures` | A failure had already cut the receiver off, and the stream's warning said so |
| One message of a merge is lost | The client stopped between its two copies, and the only one went to the dead gateway |
| A distant source pair does not block an upgrade | The case cannot run, because `dbaeebd` already refuses its stream. It passes at half the delay |
| A gateway's CPU weight | Other clusters ran on its core, outside its control group. Alone, it loses nothing |
| Random requests: overbooked margins | Two bookings shared their input and their margins. The first had just lowered its burst, which [keeps its margin](lower-burst-before-the-end.md), and the checker used the new value |
| No restoration after a restore | The backup had cluster version 3, as the restore said |
| Four upgrades did not start | The cluster of `dbaeebd` timed out on the overloaded host |
| Eviction from the history, and the preview of a drain | The first runs exceeded a limit of 100 s on each case, and one request timed out while the cluster was suspended |
| A gap after a cut exceeded the client's limit | The limit assumed that the fault commands take no time, and they took seconds |

## Failures without a diagnosis

- `undrain --wait` returned with one link in `exposed_failures` in 1 of 25 runs. None of 20 traced runs repeated it. In another, a drain was unsafe during a stall of the host.
- One of five seeds with stalled nodes had one violation, which the client did not print. Its longest gap was 162 ms, it lost no reliable message, and the host stretched a stop to 94 ms. A second run had none.
- A best-effort stream had a gap of 1,147 ms under four faults, beside a stall of 126 ms. A later build passed that seed.
- With 10,000 bookings, a refusal took 5.4 s where the case allows 5 s, and a drain's preview ended at its limit of 30 s. They shared the cores. On idle CPU time only, they took 8.1 s and 84 s. Alone, the refusal took 4.1 s at `67295a77`.

## Changed tests

Every change to an existing test or oracle from `9313eee6` to `67295a77` was read. No limit, seed or workload became looser, with one exception:
the marked test of a move between a pair's keys now uses the tables of `dbaeebd`, and tolerates one latency more, as its known issue states.
The oracles of overlapping failures and of takes lost their exemptions, three link tests run with shards again, and the suggestion test requires all 24 streams.
The limit of 28 ms on a detour is back, and marked for exactly 28.3 ms. The new markers of take seed 7262 and overload seed 1175 name the receiver, but do not bound its delay.
