# A relay runs one engine for each shard

## Problem

One event loop carried 4.5 to 9 Gbit/s, and two helper threads for sealing and sending never took it beyond 1.9 cores. The growth target needs about 100 Gbit/s
in 3,500 streams. A packet's cost is spread over the whole engine, with 45% in system calls, so no single stage could be moved to other cores.

## Decision

Streams are hashed to shards, and each shard is the unchanged engine. A link has a session, its lane, for each shard of its larger end. The lanes share one `scheduler.Budget`.
A node with one shard has no budget, no queue and no lock on its path: the shared code hangs off nil pointers and a replaced function value.

| Other design | Why not |
| --- | --- |
| A thread for each link, and shared logs | No change on the wire, but a stream's subscriptions and log would need locks, and each packet would cross cores 3.4 times. Not built |
| One session for each link, which all shards use under a lock | The lock would span the system call, because counters must leave in order. A descheduled shard would block the link. Not built |
| Only queues to each link's owner | Two more copies and two more loop periods for each packet, and a stalled owner blocks all shards. It is built, for links that cannot have lanes |
| A fixed share of the capacity for each lane | It needs no lock, but a replay or a burst would get a sixteenth of the idle capacity. Not built |

## The budget

The scheduler already had two buckets: guarantees charge both, and only the second lends. Sharing those two gives guarantees their precedence across shards without any further state.
Only a full link needs more. A refused scheduler records its class, which holds back worse classes until the bucket would be full, so a stalled shard's record expires by itself.

A thread can be descheduled between its claim and its system call, and then sends together with the others' next burst. So unsent claims count against the bucket's depth,
and one run claims at most half of it. `TestAStalledClaimTakesNoCapacityAndPassesThePolicer` has both halves.

The mutex is held for arithmetic only, a few times for each batch. A thread that is descheduled inside it still holds up that link in the other shards.

The shared pacer first had only the assumed depth of 5 ms. A full link then fell 3.8 s behind a relay that stopped for 16 ms at a time. It now has the deepest one that any lane has proven,
and a loss on one lane ends that for all.

## Lanes on one pair of ports

The first design gave each lane its own source port, because GRO joins the datagrams of one flow and the kernel steers a message by its first datagram.
That needs 16 more sockets on each node, stateful firewalls, and an emulator that identifies links without their addresses. GRO also compares the TTL, so lanes differ in that instead.
2,000 datagrams of four lanes, in bursts of five, over a veth pair with GRO:

| TTL | Messages | With two or more lanes |
| --- | --- | --- |
| Equal | 46 | 46 |
| 64 + lane | 406 | 0 |

A datagram that still reaches the wrong shard is copied to the right one. The emulator first used that path for all datagrams, which [made shards useless](emulated-shards.md) there.
The price: a network card hashes a whole link to one receive queue, and a LAG to one member.

I first forgot the sender's side. A gateway's GSO batches spanned its lanes, the copies arrived out of order, and `treecast-bench relay --output-gbps 3 --shards 4` resent 5,468 packets in 3 s. It now resends none.

## Waking several loops

The thread that the Go runtime's poller wakes runs that goroutine, and nobody polls for the others meanwhile. Sharded loops therefore block in `epoll_wait` on their own threads.
`BenchmarkWakeLatencyOfBusyLoops`, four loops that are busy for 300 of each 500 µs, three runs on a busy machine:

| Wake-up latency, µs | Median | 90th percentile |
| --- | --- | --- |
| The runtime's poller | 134 to 163 | 370 to 636 |
| Own thread | 45 to 54 | 119 to 321 |

The runtime's monitor thread then takes about 5% of the relay's CPU time, so a node with one loop keeps the runtime's poller.
A shard now sleeps out its batch interval in a raw call, which keeps its processor, so that thread has nothing to retake. It still blocks in an ordinary call while it waits for events.
Together with a link test's flags, which the first shard had stored in every iteration, four shards at 2 Gbit/s took 0.69 and 0.80 cores, beside 0.74 and 0.88 at the same time.

## When shards start

Each lane has hellos, so an idle relay with eight shards would wake eight loops and send eight times the hellos. The shards therefore start with the first table that has a stream.
A link that is up then keeps one lane until all new ones are up, and only then moves its streams, so that no detour starts.

## Measurements

All are from seven cores of a machine whose other cores were busy, where equal runs differ by a third. Gateways that verify every byte cost two to three times what the relay does,
so 30 Gbit/s through them ran only at idle priority beside other work. Two such runs lost nothing, and batched for 8 ms as in an overload. The others were starved and failed.
`treecast-bench ceiling` replaces the gateways with neighbours that only speak the link protocol. Gbit/s with 3,500 streams, seeds 1 to 3:

| | One shard | Four | Ratio |
| --- | --- | --- | --- |
| At first | 5.2, 4.7, 4.2 | 21.2, 21.2, 21.1 | 4.1, 4.5, 5.0 |
| With the two changes below | 8.3, 5.3, 4.7 | 23.6, 26.3, 23.7 | 2.9, 5.0, 5.1 |

The machine was two thirds idle at the start of the run with 8.3. The ratio exceeds four because each shard has a quarter of the streams in its cache: one shard with 875 streams carried 5.2 to 8.3.

| Change | Result | Kept |
| --- | --- | --- |
| 4,096 entries in the stream cache, not 512 | Two shards: 7.5, 8.4, 6.7 became 8.4, 9.4, 7.4 | Yes |
| Huge pages for all of a shard's logs | Four shards: 18.9, 18.9, 21.2 became 18.9, 26.5, 21.0. At 14 Gbit/s, 1.3 µs for each kB instead of 1.6 | Yes |
| Huge pages for the heap | No change | No |
| Twice the scheduler's prefetch distance | No change | No |
| A period of 1 ms for four shards at 3 Gbit/s | 1.27 cores instead of 1.40 | No |

A packet costs 1.3 to 1.6 µs. A relay without failover, repair and pacing took 0.57 to 0.65 µs over loopback on the same cores. About a third of the time is cache misses on the state of
streams, of which each has less than one packet in a batch. The budget's mutex does not show in the profile. At this cost 16 shards would carry about 95 Gbit/s, which was not run.

A node with one shard costs what it did: `BenchmarkChain` took 78 to 85 µs before and 74 to 92 after, in five alternating runs. `treecast-bench idle` took 0.060 to 0.084 cores before and 0.055 to 0.089 after, in seven.

## Faults that the tests found

- The lowest bits of a Fibonacci hash put none of 11 streams in one of four shards. The lane is now the highest bits, reversed.
- A first shard that read too slowly for the others did not tell its children that it was late, because it had no stream of its own.
- A link test saw the budget's byte count fall when another shard returned a claim, and reported a third of the capacity.
- The first shard batched for 8 ms beside an overloaded neighbour, although it carried a stream with `max_latency_ms` for another shard.

## The whole simulation with shards

Seven tests failed with `-shards`.

| Tests | Cause | Change |
| --- | --- | --- |
| Three of standby feeds | They slowed or counted only the first shard | They use all. A slow relay's shards share its read rate |
| `TestMaxLatencyHoldsBesideAnOverloadedRelay`, `TestSlowHolderHandsOver` | On links with one lane, a packet waited for three batches of 2 ms. The handover's gap was 282 to 310 ms in ten runs, against 276 to 294 without shards | The three loops share one interval: 276 to 294 ms |
| Two of priorities | Eleven nodes have 0.7 cores together. Each shard defers by itself and has its own wake-ups, so 7 to 11 of 24 streams held, where 12 must | Skipped with `-shards`, because such a relay has one. Deferring in all shards at once would drop streams on a relay whose shards have their own cores |

The shorter batches then failed three cases of `TestLinkTestMeasuresACircuitAndDisturbsNoStream`, which were skipped with `-shards` until the streams took their detours during a test. The cause is the batch interval, not the shards.
A real relay's interval is at most 0.5 ms, so the test's limit of 50 ms does not hold for it. This is the latency that a link test added at eight start times, in ms:

| Circuit | One shard, 2 ms | Shards, 2 ms | One shard, 0.67 ms | Shards, 0.67 ms |
| --- | --- | --- | --- | --- |
| 0.6 Mbit/s | 22 to 48 | 21 to 47 | 25 to 67 | 26 to 62 |
| 2 Mbit/s, nearly full | 26 to 32 | 24 to 30 | 135 to 189 | 112 to 158 |
| 6 Mbit/s behind a deep bucket | 0 to 14 | 18 to 22 | 45 to 65 | 46 to 66 |

Of 582 further schedules of ten kinds with shards, 579 passed. The other three are takes that also fail without shards.

## The 99th percentile at 30 Gbit/s

It was 22 to 24 ms, with a median of 9. Eight shards are 80 to 90% busy there, so a short stall becomes a lag of 16 ms. That holds the relay and its neighbours at batches of 8 ms for 2 s,
and such batches save a busy shard little, because they exceed its cache. Two shards at 7.5 Gbit/s on a busy machine had that lag for 1 to 7% of the time, and never left the long batches.

| On 32 cores, after [the cheaper send path](cold-memory.md) | Median, ms | 99th percentile, ms |
| --- | --- | --- |
| The default | 1.0, 6.2, 0.8 | 5.7, 14.5, 3.9 |
| No long batches beside an overload; not kept, because it changes the response to a real one | 0.95, 0.90, 0.93 | 7.2, 4.0, 4.9 |
| That, with 16 shards | 1.4 | 3.9 |

The run with 14.5 ms also lost the most time to the hypervisor. Reading 256 KiB in an iteration instead of 1 MiB saved 5 to 8% with one shard in long batches, and nothing with two.

### On the final build

Three runs of `67295a7` had a 99th percentile of 8.7, 14.2 and 15.0 ms, without loss. In the two worse ones a shard was overloaded for 1% of the time, and the median was 3 ms instead of 1.3.
These earlier runs of `2eec128` and `df109b9` shared two cores with a test run. Neither change is kept:

| Change | Cores | Median, ms | 99th percentile, ms |
| --- | --- | --- | --- |
| None, two runs | 6.8, 7.0 | 1.2, 1.3 | 7.9, 7.9 |
| A period of 1 ms | 6.2 | 1.6 | 7.7 |
| Reading 192 KiB in an iteration, two runs | 6.6, 6.8 | 2.9, 1.2 | 12.9, 6.9 |

A log of slow iterations shows what stands in the way. A shard spends 3% to 9% of its time in iterations of over 2.5 ms, and a source gateway, whose iteration counts in the latency, 4% to 11%.
The busiest shard and gateway are about 85% busy, so any burst queues. The profile is flat: 45% in system calls and 9% in prefetches.

### Eight shards at 8.1 Gbit/s

They take 3.9 to 4.2 cores, and two take 1.6. A shard has only four packets for a link in each iteration, so the costs of a batch dominate: sending takes 2.4 times as long as with two shards,
and reading 3.4 times. The shared budget takes about 5%. A period of 2 ms saves only a third (2.6 cores) and triples the median latency. Two shards are 74% busy, which is above the alarm's limit,
and had a 99th percentile of 8.1 ms. So the default stays: the relay knows only its links' capacity, which is 180 Gbit/s here and 220 in the run at 30 Gbit/s.

A default that follows the load would save most of the 2 cores that eight shards waste at 8.1 Gbit/s. The count would then have to grow on air, which moves streams and their logs between engines. That is not built.

### The other figures

| Benchmark | Result |
| --- | --- |
| `ceiling` with one shard and four, one run each at the same time (`67295a7`) | 7.4 and 33.3 Gbit/s |
| Four sizes against one, beside simulations on 14 cores (`6713620`) | 1.00, 0.95 and 0.94 times the CPU time |
| Random sizes against one, in the same runs | 1.36, 1.43 and 1.57 |
| `peers` on an idle machine (`6713620`) | 4.7, 4.5 and 4.2 times SRT |

`peers` misses the factor of 5. In a profile on a busy machine, its two gateways took about 60% of the nodes' time. Each relay has about 20 packets for a wake-up, and no function has over 9% of the samples.
