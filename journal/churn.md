# Many links and nodes flap at random

## Problem

On 1,303 real processes, 10 of 36 hosts lost 20 to 36% of their CPU time. About 25 links and 4 nodes a second went down for 0.2 to 2 s, and a different 60 to 90 links
were down each second. Without any injected fault, the leader took 7 cores and the followers 4 to 6.7, and they never recovered. 1,971 changes were abandoned,
a follower sent 540 Mbit/s of tables, and a status took more than 2 s on every replica.

The [rule for flapping links](managers-at-growth.md#flapping-links) had been built for a fixed set of them. It failed in five ways:

| Cause | Effect |
| --- | --- |
| It damped only links | Each relay that stalled started plans for its streams at the full pace |
| It bypassed every link that had failed in 30 s | That was a quarter of the network, and a different one every 10 s |
| Uncovered arcs followed each outage | Four times a second, the tables of many streams changed |
| An exposure was cached under the whole outage | Any gateway's failure invalidated all of them |
| It was detected from the recorded outages, and recording one blocked the reconciler | With 50 failures that took 4 to 18 s, so a busy leader never saw eight in 5 s |

## Options

- **A budget of CPU time for the leader's own requests.** It bounds the leader, but spends the budget on plans for outages that have ended, and leaves the tables and the reads. Not built.
- **Not recording brief outages.** Everything downstream would be quiet, but operators would lose the events that show the cause. Not built.
- **A status with a bounded age.** A drain relies on `recovering_stream_count` being current. Not built.
- **Chosen:** every outage is recorded, but plans, uncovered arcs and exposures see only the lasting ones.

An outage is lasting after twice the longest brief one of its kind. A fixed 3 s would have failed on real processes, where one link outage in 30 lasted 3.4 s,
and a fixed 10 s would delay a relay's bypass when only links flap. A bypass avoids the flapping links only if most failures recur on them, and no stall explains those.
The price is that several brief failures together can cut a receiver off, or overload an arc, without a listed exposure. The status says so.

## Results

`treecast-bench control --seed 7 --phases stalls`, with 4,000 streams. Each second, 0.4% of the nodes stall, 1% of the links go down and 0.7% are degraded, each for 0.2 to 3 s.
The simulated nodes do not report their stalls. One run each; the first two had only the idle time of a busy machine, and 20 creates a second.

| Build | Streams replanned | Creates: median; 99th percentile, s | Status: median; slowest, ms | Reads, cores of the leader |
| --- | --- | --- | --- | --- |
| Only lasting failures count, but churn is detected from the recorded outages | 905, and an election | 15; 75 | 11,578; 42,111 | |
| Detected from the reports, and outages are recorded beside the reconciler | 0 | 0.42; 1.1 | 46; 276 | 1.24 |
| Also only the changed sites are judged again; a quiet machine and 100 creates a second | 0 | 0.36; 0.58 | 19; 135 | 0.36 |

With the last build, the real processes admitted all 4,000 streams at 100 a second, and the first leader replanned none. That run showed four more faults, which the benchmark's nodes cannot cause:

- Only the leader's reports showed the stalls. The followers listed all 4,000 streams as exposed, and the next leader replanned them. A `link-up` event now names the stall.
- Degrades of late nodes lasted up to 60 s, and 19 began each second. Each one changed the exposures, so a follower's status took 4 to 12 s. They no longer count during churn.
- Gateways on saturated hosts did not confirm a bypass within 5 s, so 50 a second were withdrawn and planned again for the same gateways. The bypass now waits.
- Each link that became stable ended every stream's backoff.

## One outage counted as three

Reads and decisions assess the reports with older and with staged states. Each such call ended or began the fault of a link that had just failed, so a single failure counted as a flapping link.
Its streams then kept their bypasses for 10 s, and each read computed two sets of exposures. Only a newer applied state now updates that history.
