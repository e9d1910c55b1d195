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

The managers admit all 4,000 streams and P1 holds. No reliable message is lost through the deaths of the leader, of the busiest relay and of all managers.
P2 to P4 do not hold on these hosts: gaps and latencies exceed 300 ms all the time, with or without a fault, and 32,684 best-effort messages were lost.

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

## What stands in the way

Holding P2 needs 64 hosts of which none stalls for 200 ms in two minutes. The pool had no such cluster, and a test run beforehand did not predict which hosts would stall.
