# The growth target on real processes

## Question

`treecast-bench control` simulates the nodes, so it shows neither what 1,300 real nodes cost the managers nor whether the data plane keeps its promises at that size.
Do 300 relays, 1,000 sites and 3 managers admit 4,000 streams, carry them at a low rate, and keep P1 to P4 while the leader and then the busiest relay die?

One machine cannot answer it. A probe sends at least 17 messages a second, so 176,000 receivers get 3 million a second, as many as Palomar's peak at a fifth of its rate,
which takes 23 cores on 200 nodes. With six times the nodes and far smaller batches I expect 140 cores. On 24 hosts the busiest would send about 24,000 bundles a second,
and 14,000 is the most that a host has carried. The first cluster therefore has 36 hosts of 8 cores for the nodes, and one for the launcher and for each manager.

With 36 hosts, any that runs at half its speed is saturated (runs a1 and a2). Do the promises hold when each host needs only a quarter of its cores? (Run a3, 64 hosts for the nodes)

Run a3 predates the followers' bypasses and the shorter detours, and left 2,838 streams `recovering`. Do the promises hold now, and do those streams lack capacity or time? (Runs b1 and later)

## Answer

The managers admit all 4,000 streams and P1 holds. In a3 and b1, no reliable message is lost through the deaths of the leader, of the busiest relay and of all managers.
P2 to P4 do not hold on these hosts: gaps and latencies exceed 300 ms all the time, with or without a fault.
The best run, b1, had a longest gap of 890 ms and lost 2 best-effort messages. In b2, one host lost half of its time, and 14,897 reliable messages were not delivered.
Most streams stay `recovering` while the relay is down, because the network lacks the capacity for a second failure.

## Runs

`emulate --compress-hosts --rate-scale 0.01` plays 100 creates a second, to 175,755 receivers in all. They get 16 Gbit/s. The hosts are virtual machines with 8 cores, four of them for the launcher and the managers.

| Run | Build | Hosts | Steal of the worst host | Admitted | Result |
| --- | --- | --- | --- | --- | --- |
| a1 | `e7b4f00`, hosts balanced by capacity | 40 | 36% | 3,951, the last after 85 s | Collapse without a fault. Hosts were 18% to 67% busy, links flapped, and the managers replanned for every flap until all three were saturated |
| a2 | `d44955b`, balanced by [planned load](emulated-shards.md) | 40 Zen 3 | 30%, and 61% at first | All, at the offered rate | Nodes took 3.3 to 4.2 cores on most hosts. Three to five slow hosts were saturated, and gaps reached 35 s. The report did not finish: it explained each of 2.4 million long gaps |
| a3 | `634997e` | 68 Zen 5 | 60%, and 20% to 30% on ten more | All, 99% within 1.7 s | Below |

Between a1 and a2 the managers learned to [ignore brief failures](unstable-links.md).

## Where the time goes in a3

The limit for a gap is the probes' spacing of up to 60 ms, plus about 42 ms at a relay's death. Gaps are each receiver's longest until the next fault, at 50 / 90 / 99 / 100% of the receivers.

| From | Event | Gaps, ms | Longest stall, ms |
| --- | --- | --- | --- |
| 42 s | One sender sends five times its rate | 113 / 171 / 233 / 390 | 100 |
| 50 s | The leader dies. Another leads within 2 s | 157 / 415 / 1,533 / 2,716 | 230 |
| 63 s | `r9` dies, with 2,767 primary trees and 29,294 receivers behind it | 204 / 591 / 1,018 / 2,391 | 193 |
| 109 s | The other managers die | 186 / 307 / 559 / 910 | 189 |
| 120 s | All managers restart. One leads within 3 s | 211 / 420 / 689 / 2,866 | 181 |

| Phase of the failover | 50 / 90 / 100% of the receivers behind `r9`, ms |
| --- | --- |
| Detect | 26 / 53 / 53 |
| Subscribe | 109 / 299 / 560 |
| Replay | 24 / 238 / 1,744 |

| Percent of a core | Computing | Sending | Waiting for a core | Idle |
| --- | --- | --- | --- | --- |
| Mean relay | 22 | 8 | 12 | 58 |
| Busiest relay | 45 | 8 | 8 | 38 |
| Mean gateway | 5 | 1 | 15 | 79 |

The nodes took 146 cores, and none more than 311 MiB. The leader took 3.7 to 5.5 cores during the creates and 3.6 to 4.6 after the relay's death, and a follower 1.3 to 4.6.

### Why the last ones were last

- The report gave 73% of the 285,000 long gaps the cause `overload`, 20% `stall`, 5% `failure` and 1% `unknown`. In three periods of 5 s that I traced, 72% to 100% of the links
  that went down led to one host: twice the one with 60% steal, and once one that stalled for 230 ms. The gaps after the leader's death came from the latter.
- Primary paths have up to 46 hops, so nearly every stream crosses a stalling host. Batches of 8 ms at each hop would alone exceed the latency limit, which may explain some of the 924,000 `starved` violations.
- Re-protection did not finish. 45 s after the death, 2,838 streams were still `recovering`, and the count had stopped falling. I did not find out whether they lacked capacity.

## Runs b1 and b2

They have the workload of a3, on hosts without AVX-512, and `2eec1283` with the first version of [the changes for a full network](creates-on-a-full-network.md).
For b2 I dropped the ten hosts with the most steal in b1, which again predicted nothing. It also polled the status every 2 s and took one backup, which loads the leader. Both took 169 core-hours.

| | a3 | b1 | b2 |
| --- | --- | --- | --- |
| Hosts; mean steal of the worst one | 68; 60% | 68; 31% | 58; 46% |
| Admitted; 99th percentile, s | 4,000; 1.7 | 4,000; 1.0 | 4,000; 2.2 |
| P1; P2 to P4 | Held; broken | Held; broken | Held; broken |
| Reliable; best-effort messages lost | 0; 32,684 | 0; 2 | 14,897; 596,114 |
| Gaps over the limit; `starved` violations | 285,000; 924,000 | 45,000; 530,000 | 768,000; 1,766,000 |
| Gaps after the leader's death, at 50 / 90 / 99 / 100%, ms | 157 / 415 / 1,533 / 2,716 | 121 / 199 / 322 / 728 | 176 / 477 / 1,356 / 3,148 |
| After the death of `r9` | 204 / 591 / 1,018 / 2,391 | 192 / 292 / 462 / 890 | 288 / 2,504 / 6,409 / 17,063 |
| Without managers | 186 / 307 / 559 / 910 | 172 / 264 / 352 / 663 | 216 / 379 / 565 / 984 |
| After their restart | 211 / 420 / 689 / 2,866 | 180 / 272 / 374 / 749 | 212 / 519 / 2,466 / 4,666 |
| Detect; subscribe; replay, at 50 / 90 / 100%, ms | Above | 12 / 18 / 18; 106 / 349 / 1,165; 41 / 288 / 1,199 | 16 / 19 / 34; 189 / 352 / 900; 186 / 644 / 1,813 |
| Mean relay: computing, sending, waiting for a core, idle, % | 22, 8, 12, 58 | 32, 10, 14, 44 | 32, 9, 17, 42 |
| Cores in all | 146 | 197 | 188 |

- **b1.** Of the long gaps, 79% have the cause `overload`, 12% `stall` and 8% `failure`. The longest follows a detour of 18 hops, two of whose relays stalled for 67 to 82 ms three times.
- **b2.** Links went down 2,166 times without a fault, nearly all of them to eight relays, and the longest gaps name two of those as stalled for up to 14.7 s in all. One host had 46% steal and 72% CPU load.
  I did not check that it held those relays, nor trace the lost reliable messages. A latency reached 24 s, and a source keeps only 11 s.

### Why streams stay `recovering`

In b2 the count was 3,461 four seconds after the death of `r9`, 3,073 after 20 s and 2,828 after 52 s. It counts a stream with any exposure that the topology could avoid, whatever the capacity.
The backup of 20 s after the death, with the leader and only one follower, has:

| Streams that use what is down | Count | Of those, with uncovered arcs |
| --- | --- | --- |
| A complete bypass | 897 | 391 |
| A partial bypass, for lack of capacity | 1,197 | 783 |
| A bypass over a link that has since failed | 234 | 140 |
| Still waiting | 1,234 | 487 |
| Refused | 0 | |

So only a quarter of the current bypasses leave no exposure for lack of capacity. At that share 2,700 streams remain, which agrees with the count. The generated network is sized for one failure.

## What stands in the way

Holding P2 needs 64 hosts of which none stalls for 200 ms in two minutes. The pool had no such cluster, and a test run beforehand did not predict which hosts would stall.
