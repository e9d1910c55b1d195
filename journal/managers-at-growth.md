# The managers at the growth target

## Problem

With 300 relays, 1,000 sites and 4,000 streams, the managers of `dbaeebd` deposed their own leader without any failure.
The growth benchmark had hidden that, because its nodes had no URLs, receivers' statuses or history, and nobody read the dashboard.
`treecast-bench control` has all of those.

Every figure here is from a 32-core virtual machine that other builds and tests kept busy, with a load average of 30 to 100.
A system call or a cache miss cost two to three times its usual time there, so compare only the figures of one table. Each is one run.

## Where the time went at `dbaeebd`

`treecast-bench control --seed 7 --timeout 75s`, on the idle time of all cores. It admitted 2,845 streams in 108 s, 26 a second, with
seven elections. The median create took 14 s, and the slowest 1% 52 s. The limit is the planner: at 22 ms a request, eight cores plan 360 a second.

| The leader's cores | First 8 s of the creates | Idle, with 2,845 streams |
| --- | --- | --- |
| In all | 6.1 | 5.5 |
| Planner | 2.3 | |
| Dashboard, alarms and metrics | 0.8 | 3.3 |
| Receiving reports | 0.2 | 0.7 |
| Garbage collector | 0.5 | 0.6 |
| Reconciler | 0.1 | 0.3 |
| Scans for addresses, which grow with the streams | 0.2 | |

The slow requests were those that an election had interrupted.

## Elections

Three things made Raft wait.

- A watch sent no heartbeat while it built an update, so its node resumed on another replica. A resumption searched all streams
  for the node's table and for each neighbour's. Now a watch sends heartbeats while its update waits in a queue, a node that
  leaves takes its update out of the queue, and all resumptions at one state share one index of the streams by node.
- Each heartbeat and each forwarded request took Raft's mutex, and a waiting request did so every 20 ms. They now share one reading, at most 5 ms old.
- After a restart no replica had a checkpoint, so every node got a snapshot. The store now keeps the tables of its last 256 entries, also of those that it replays.

The builders are long-lived workers, because with a semaphore each build waits for the scheduler behind the planners. I did not measure that change by itself.
The first change did not prevent elections with 1,300 nodes and three managers on six cores, where their idle load alone takes four: there were 6 in 106 s.

A heartbeat still brings a node to the newest position, because neighbours compare positions and would otherwise fetch from each other.
But the node no longer answers a mere position with a report.

## What each change gained

Milliseconds of one core for each stream, in one process that holds the 4,000 streams. The busiest relay has 3,468 of them.

| Step | Before | After | Change |
| --- | --- | --- | --- |
| Stage a create, under the leader's mutex | 8.8 | 4.2 | An index of the streams by address |
| | 4.2 | 2.0 | That index also has source ports and the ports of inputs, for the search for loops |
| Decide a create | 59 | 38 | The same index; 31 is the planner |
| Decide a create with 30 links down | 166 | 59 | That, and the next row |
| Decide a bypass | 59 | 12 | The degraded ledger copies only the arcs whose highest spare changes (23 to 2), and the planner reconnects only the receivers behind the failure (30 to 6) |
| | 12 | 9 | The stream's own reservations leave the ledger once, not twice |
| List a stream's exposures | 2.0 | 0.5 | Each node's failures are traced once, not for each receiver below it |
| Live heap of the state, MB | 256 | 74 | A stream keeps the hashes of its addresses, and parses its URLs again only if one matches. A collection takes 19 ms in place of 81 |

The design was to keep the degraded ledger beside the real one. A plan touches about a seventh of the backbone's arcs, so
the commands would have had to copy them twice. I did not build that, because deriving it now takes 2 ms.

The assignment of uncovered arcs took 0.8 s in the reconciler's loop, up to four times a second. It now does so once for each outage, and then computes only the changed streams.

### Repair or search

Palomar's peak, 10 s after its busiest relay died (`TestPalomarReprotectionAndDrain` with `-palomar-capacity-scale 1`):

| Bypass | Bypasses | Exposures | Load, Gbit/s |
| --- | --- | --- | --- |
| A search for new trees | 392 | 3,341 | 328 |
| Repair, then a quarter of a search's work | 390 | 3,706 | 332 |
| Repair alone | 389 | 3,944 | 339 |

So a network of up to 150 relays keeps the search, for which it has the time. A larger one gets the repair, and the search only if that does not fit.

## Reports and reads

A report had every receiver's status each second, and each read decoded and judged all of them. A node now sends the receivers that differ from
what the leader has confirmed, apart from a rate within 1% and a fault that only ages. A leader without the earlier report, or of an earlier
release, does not confirm, and the node sends everything at once. The leader notes which streams changed in more than their counters, and reads judge only those.
A change of any link's state still judges all streams again, and a stream of variable rate is still reported each second.

History already sent only changed records and one run a second. On 32 real nodes with 100 silent streams, the agents took 0.15 cores of 2.6:
0.045 to compare positions with the neighbours, 0.043 to sample and save the history, 0.023 for heartbeats, and 0.03 for reports and uploads. I left those as they are.

## Followers plan

While decisions take half of the leader's cores, it asks a follower for a new stream's plan, and gives that to its own planner as the previous plan.
So every check is still the leader's. The first version kept any plan that fitted. Forty requests that were all planned on an empty network then
filled the same arcs, and 22 were admitted in place of 24. A plan is now dropped once others have taken an eighth of what was free on one of its arcs.

| 4,000 creates at growth size, eight at a time | Plans kept | Refused | Load of the backbone, Gbit/s | Fullest arc |
| --- | --- | --- | --- | --- |
| The leader plans all | | 0 | 5,581 | 98.2% |
| Followers plan, 96 requests behind | 85% | 0 | 5,588 | 99.9% |

## Late tables

With tables more than 5 s behind, the leader withdrew 709 bypasses in one run, planned them again, and planned new streams twice to avoid the late relays.
It now waits if at least 8 nodes that report, and an eighth of the plan's, lack the change. Nothing yet slows the planners down while the tables are late.

## Results

The machine had no 32 quiet cores, so these are at a third of the size, with everything on six busy cores:

    treecast-bench control --seed 7 --relays 160 --sites 300 --streams 1200 --manager-cores 3 --clients 100 --request-rate 5 --timeout 40s --duration 9s

| | `dbaeebd` | Now |
| --- | --- | --- |
| Creates a second | 28 | 62 |
| Their median and slowest 1%, s | 3.4; 8.1 | 1.5; 2.9 |
| Idle leader, cores | 1.64 | 0.70 |
| Idle, slowest read of the overview, the alarms and the metrics, ms | 2,210; 1,368; 2,209 | 143; 17; 93 |
| Streams of the busiest relay with a bypass | 283 of 1,074 after 40 s | Half after 10 s, 90% after 20 s, all 1,079 after 31 s |
| Elections without a manager's failure | 0 | 0 |
| First acknowledgement after the leader's death; after a restart of all, s | Not run | 1.6; 6.2, with a second election |

The six cores were saturated in each phase but the idle one. While the relay was down, planning bypasses had a seventh of the leader's time, and reads a quarter.

One run at full size, with the parsed URLs still in memory and late changes still withdrawn, had only the idle time of the busy machine. It admitted 49 streams a second, with one election, and
did not sustain 100 a second afterwards: 847 of 1,501 creates failed, with four elections. Its idle leader took 1.6 cores.
I could not tell the managers' faults from the lack of CPU time there. A later run with the whole machine, which [docs/using/api.md](../docs/operating/manager-performance.md#admission) has, missed the targets. Its first election came a minute after the relay's death, and the term then rose from 2 to 18 with the managers overloaded: nodes confirmed no generation within 5 s, and witnesses timed out.

## The cost of a create

With the whole machine that build admitted 68 streams a second. The profile of a whole phase, and not only of its first seconds, showed 125 ms of planner
for each create, although one plan took 34 ms. Up to 192 calls waited at the followers and timed out, and the leader planned them again. The plans that did arrive waited
behind those and became outdated. Now the requests wait at the leader, in order of arrival, and a follower has as many calls as cores. A request that finds no follower
within 4 s is refused as an overload, and no longer joins the leader's planners.

These runs had only the idle time of the busy machine, so their rates say nothing. Milliseconds of CPU time for each of 4,000 creates, including the fixed cost of that time:

| Build | Leader | Both followers | Of those, the planner |
| --- | --- | --- | --- |
| Before | 100 | 190 | 125 |
| The queue at the leader; reports in batches, decoded in one pass | 69 | 116 | 77 |
| Also the planner's table, one shared assessment of the links, and cheaper checks of addresses | 51 | 95 | 44 |

The changes of one row were measured together. What the profiles attribute to each of the leader's costs, in cores:

| Cost | Before | After | Change |
| --- | --- | --- | --- |
| Forwarded reports in HTTP/2, idle | 0.20 | 0.05 | A follower sends a batch once in 50 µs times its watches, from cluster version 4 on |
| Decoding and merging reports, idle | 0.26 | 0.11 | The JSON decoder that `internal/document` already used |
| Assessing the links, idle | 0.08 | 0.01 | Assessments share the links' states until a report changes one |
| Addresses, during the creates | 0.33 | 0.06 | Each create parsed the address of every node, which was a fifth of all allocated bytes |
| Garbage collection, idle | 0.49 | 0.18 | The states that watches remember kept 88 MB of old indices of addresses alive |

Not measured by themselves: a pull of the history omits the batches that the replica has stored, which were a third of the archive's time.
A change of the network judges only the streams that it concerns. The metrics bypass the collector's checks. The heap may grow by 512 MiB.

### The planner

`BenchmarkGrowth` of the planner, with seed 7. A plan looks up about 25,000 spare prices, each in 400 ns, because each takes several cache misses in the ledger.

| Variant | CPU time of a plan, ms | Backbone, Gbit/s | Mean expected gap, ms |
| --- | --- | --- | --- |
| Before | 33 to 35 | 5,549 | 37.3 |
| No extra work for long detours | 21 | 5,599 | 42.0 |
| Also the low limit on work for every request | 15 | 5,613 | 45.0 |
| Huge pages for the heap | 33 | 5,549 | 37.3 |
| Prices that ignore the failure of the protected link | 32 | 5,556 | 37.5 |
| **Those prices from a table of 16 bits for each relay and edge, built for each request** | 21 to 25 | 5,563 | 37.0 |
| That, with 80,000 units for long detours in place of 200,000 | 20 | 5,593 | 38.9 |
| That table with prefetches of the ledger | 21 or 22 | 5,563 | 37.0 |
| **That table, and a ranking that stops at the nearest relay which needs no reattachment** | 20, beside 22 without | 5,564 | 37.1 |

Less work costs the failover gap, so I kept the work and took the table. Networks of up to 150 relays keep their plans exactly.
With seed 52817, which played no part in this, a plan took 21.6 ms in place of 33.6, and the backbone had 5,754 Gbit/s in place of 5,773.

### Bookings

The peak of a booking's period took a sweep over the bookings that overlap it, and a copy of nearly every row of the ledger: on the follower, on the leader, under the leader's mutex and in each replica's apply.
Now the rates of those bookings are first summed as if all were concurrent and shared no spare. Only an arc on which that leaves too little gets its exact peak, so every answer is the same.
A follower also plans on that bound wherever it overstates the load by at most an eighth of the free capacity. At 39 bookings a second, staging then took 0.01 cores and the apply 0.04.

### Flapping links

With 145 links that are each down for 2 s in 10, every stream always crosses a link that is down, and the outage changes three times a second. Each change
started another round of bypasses and invalidated every cached exposure, so the leader did little else. The rule for one flapping link did not help: it needs three failures, and its set changed as often.

- **A backoff for each stream** would still have planned each bypass for an outage that had ended. I did not build it.
- **No bypass at all** leaves the receivers whose path and detour fail together, by my estimate 100 streams a second. I did not build that either.
- **Chosen:** once links fail at eight different times within 5 s, all that have failed in the last 30 s form one set. Bypasses and exposures see that set, renewed every 10 s, in place of those links' states.
  Each stream then needs one bypass, at 64 a second. A new stream's base plan avoids the set's backbone links, which costs the leader nothing when a follower plans.

The price is that a cut-off by two such links gets no reconnection of its own, but ends with one of the faults or with the stream's bypass. A relay's failure keeps its pace.
[Random flaps](churn.md) later changed this rule.

### Before and after, on five cores

One run each, one after the other, with everything on five cores of the busy machine. The later build also has the work on [elections](elections-under-load.md) and the tables.

    treecast-bench control --seed 7 --relays 160 --sites 250 --streams 600 --manager-cores 2 --clients 80 --request-rate 15 --duration 8s --phases steady,bookings

| | `69e966f` | Now |
| --- | --- | --- |
| Creates a second | 30 | 64 |
| Bookings a second | 41 | 87 |
| Median and slowest 1% at 15 creates a second, ms | 740; 1,488 | 229; 691 |
| Slowest overview and metrics at that rate, ms | 505; 284 | 105; 74 |

### At full size, on a busy machine

`treecast-bench control --seed 7 --phases idle,flapping --duration 12s`, on the idle time of the machine, of which it got 17 cores during the creates and 10 during the flaps. One run, without an election.

| Phase | Admitted a second | Leader; both followers; nodes, cores | Median and slowest overview; metrics, ms |
| --- | --- | --- | --- |
| 4,000 creates | 151 | 4.8; 8.0; 4.5 | 295, 1,186; 294, 413 |
| Idle | | 0.72; 1.48; 2.26 | 67, 285; 129, 151 |
| 2,000 creates while 5% of the links flap | 43 | 3.5; 3.9; 3.1 | 955, 5,576; 2,208, 11,202 |

A create then took 32 ms on the leader and 53 ms on the followers. Few nodes had their watch on the leader; a third of them would add about 0.3 cores to its idle load.
In the last phase, a twelfth of the leader's time listed the streams for events and dated alarms. Both now read each plan once, which this run predates.

## Where it breaks at 1,000 relays and 10,000 streams

- **The planner breaks first.** In `BenchmarkGrowth` with `-growth-relays 1000 -growth-streams 10000`, a plan took 138 ms, of which the ranking of a candidate had more than half.
  The ranking's early stop took that from 133 to 88 ms with 1,000 streams. Twelve workers of the followers thus make at most 140 plans a second. The table of prices has 12 MB.
- **The limits on work do not grow with the network,** so little is left to improve a candidate. The mean expected gap is 65 ms, and 2,246 streams were refused.
  That benchmark does not defragment, and I did not find out how many of them a better plan would admit.
- **A stream can have at most 2,000 receivers,** so the feeds to nine in ten of 3,300 sites are invalid.
- **One host cannot measure the rest.** `treecast-bench control --relays 1000 --sites 3300 --streams 10000` admitted about 50 streams a second on the busy machine until that paused it.
  When all 4,300 nodes then connected again, the benchmark ran out of its 20,000 file descriptors. Each manager had 1.1 to 1.2 GB with fewer than 1,400 streams, and no election occurred.
- **By extrapolation,** the leader's idle load follows the nodes and the receivers, and would be 2 to 3 cores. Each round of table updates wakes 3.3 times as many nodes within the same 300 ms.

## What stands in the way

- **Creates.** The planner is 45% of the followers' time and 38% of the leader's, and no function in it has more than a tenth. The rest is spread over the history, the tables, garbage and snapshots.
  1,000 creates a second would need a plan in 8 ms, and less work costs the failover gap.
- **Idle.** Of the leader's 0.66 cores in the profile, the reads take 0.16, the history 0.13, reports 0.08 and garbage 0.08. A read still visits every stream, at a cache miss or more for each.
  Each receiver's record is written again 2, 16 and 128 s after its start, so the history is busy long after a burst.
- **Reads during changes.** Each new or changed stream is judged when it is read, and during flaps so are its exposures. A read that only formats needs a worker that judges as reports arrive.
- **Bookings.** The leader's own searches still compute the exact peak of every arc, which takes as long as the plan.
- **Failures.** [Elections](elections-under-load.md) and [cut-off receivers](reconnection.md) have their own entries.

## Full size on a quiet machine

Two runs of `2ba7de5` on 32 cores, each stopped after 400 s, so the phases after the first relay's death did not run. Neither had an election.

| | Seed 7 | Seed 9 |
| --- | --- | --- |
| Idle leader, cores | 0.55 | 0.70 |
| 100 creates a second: admitted; 99th percentile, s | 99; 0.55 | 27; 15. Of 1,501, 849 were refused |
| The busiest relay dies: streams; half and all re-protected, s | 3,465; 29; 67 | 3,515; 39; 80 |
| Creates meanwhile: admitted a second; 99th percentile, s; failed | 31; 126; 861 of 6,790 | 10; 126; 2,744 of 8,120 |
| Partial bypasses that a fresh plan confirmed | 13 of 16 | 15 of 16 |

The leader used 7.4 to 7.6 of its 8 cores during the re-protection, and the followers 9 to 10 of their 16.

## Followers plan bypasses

The leader was saturated during the re-protection, while the followers had six idle cores. Milliseconds of one core for each stream of the busiest relay,
over the first 1,032, in one process that holds the 4,000 streams:

| Step | Where | Time |
| --- | --- | --- |
| Plan the bypass. Over all 3,458 it takes 15, because later ones lack capacity | A follower, before the leader | 6.9 |
| Check that it is valid and fits, and stage it | Leader | 2.1 |
| Its exposures, before and after | Leader, for reads | 0.6 |
| Encode its table entries | Each replica with watches | 1.6 |

The check runs no planner, and builds the degraded ledger only for the arcs that are nearly full. It kept 98.6% of the bypasses that were planned up to 40 streams earlier.

**The first version was far slower than the leader alone:** 443 of 3,447 bypasses in 60 s. Six tasks were in progress, and each waited for seconds behind all creates for a follower.
The creates' plans then waited again for the leader, which found most of them outdated and searched itself. The followers spent about 60 ms for each admitted create.
Now 24 creates at most are between their request for a plan and their decision, and the others wait before they ask.

| Change | Before | After | Measured in |
| --- | --- | --- | --- |
| That window, and a plan is not outdated by a site's own two links or by 1/32 of an arc's capacity | 2.84 | 0.26 | The leader's cores in searches, during the creates |
| The heap grows by four times its live size, up to 2 GiB | 1.29 | About 0.5 | The leader's cores in the collector, after the relay's death. The resident memory peaks at 4.6 GB |
| The leader leaves its watches to the followers | 1.08 | Below 0.1 | The leader's cores in tables and watches, after the relay's death |
| A snapshot follows entries of half its size | 0.23 | 0.07 | The leader's cores in snapshots. A restart of all took 8.7 s in place of 2.8, but after other phases |

These were made together, and the figures are from the profiles. With the looser rule, plans that are 96 requests behind are kept in 92% of the cases, and load the backbone with 5,592 Gbit/s in place of 5,581.
The network of seed 9 is too small for its streams. Without defragmentation it refuses 274 with such plans and 279 with fresh ones, at 5,546 and 5,535 Gbit/s.
Not measured by themselves: each plan after several failures updates the last sum of all detours, and the first assignment of uncovered arcs uses all cores.

The idle phase used to begin with the last create, and so contained the first read of all streams and the receivers' records at 2 and 16 s: 1.19 cores, of which 0.36 were the history.
It now begins 20 s later. So its 0.37 cores are not all a gain of the product. The watches were about 0.2 of the difference.

[docs/using/api.md](../docs/operating/manager-performance.md#admission) has the results. What stands in the way now:

- **Creates during a failure.** The bypasses fill a network that was sized for 4,000 streams, so the followers' plans no longer fit. The leader then took 2.7 cores for searches, bypasses and refusals of creates.
  0.74 of those release every draining stream on a copy of the state, once for each refusal, to see whether waiting would help. The more deletions wait, the longer that takes. One shared, incrementally drained ledger would end that loop.
- **Partial bypasses.** A repair that lacks capacity is kept, and the search for a complete one runs one stream at a time afterwards. When the load ended, a full search completed 12, 1 and 1 of 16 sampled ones.
  The six refused streams after three relays' deaths were all confirmed.
- **Three relays.** The leader plans all reconnections, beside the creates and the first reads of 4,000 new exposures. Neither waits for them.
- **Reads after a failure** compute each exposure twice, before and after its bypass, and take up to 1.2 s.
- **At 1,000 relays and 10,000 streams,** by extrapolation from a plan's 88 ms against 22, a bypass takes about 60 ms. The followers' twelve workers then need 45 s for 9,000 streams with no create beside them. I did not run that.

[Creates on a full network](creates-on-a-full-network.md) continues this.

## Leaders that are paused in turn

With leaders paused less than 5 s apart, answers took 2, 4 or 8 s. An agent doubled its watch timeout after three timeouts, and reset it only after 5 s without one,
so it took three failures for an overload. The first timely heartbeat of a new watch now resets it. Only a watch that has been late must stay timely for 5 s.
