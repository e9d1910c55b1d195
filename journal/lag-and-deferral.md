# One measure of lag, and deferral in place of shedding

Built in `759c1c3`, withdrawn in `2ddbad6` and restored in `10bf2c5`. It replaces the shedding of [overload.md](overload.md).
[in-order-resumption.md](in-order-resumption.md) has what was changed afterwards.

## Problem

`79b422b` loses reliable messages when its host loses half of its cores for a second, and fails 497 of 1,000
[simulated schedules](cpu-model.md).

## Design

- The lag is the age of the oldest datagram of an iteration, from the kernel's timestamps. Hellos carry it, with the lowest
  feed rank and stream precedence that the node still accepts. Two controllers like that of PIE (RFC 8033) set those limits.
- A deferred stream waits in its parent's log or its input's buffer. Lending returns gradually after an overload.
- A child unsubscribes from a lagging parent once its detour is ahead.
- The suspicion timeout is two to four advertised intervals. There is one pause detector, and link health is a transition table.

## In simulation

Streams of 24 that kept every promise under a lasting overload, as the mean of 40 seeds:

| Variant | Streams |
| --- | --- |
| A source reads its whole backlog when a stream returns | 8.9 |
| The same, nearly without lending | 9.5 |
| It reads the backlog no faster than its shaper takes it | 14.5 |
| The same, without detours around a lagging relay | 15.2 |
| It keeps reading a deferred input, into its hold queue | 11.9 |
| Paced reading, and a target lag of 16 ms in place of 25 | 15.3 |

I first blamed lending, but the oscillation came from the sources. With four of the last row's seeds, fewer than half of the streams
kept their promises. The committed version fails 2 of 200 short overloads (seeds 32 and 97), with lost messages. An earlier one lost none in 300:
a relay then kept its whole log while a child's link was down, which `TestRelayFetchesWhatItReleasedFromTheSource` forbids.
In seed 32, a generation is also retired while its successor's path lags by 460 ms.

A receiving gateway with two thirds of its CPU time keeps 12 of 20 streams, against 3. A source keeps none in either version. Its iterations then
exceed the 24 ms for which the scheduler gives credit.

## On real processes

One 32-core Zen 5 virtual machine, on which `79b422b` needs 24 cores for the peak. Each figure is one run of `treecast-bench`.

| Variant | Gap at full rate, ms | Gap at the peak, ms | CPU loss: gap, s | CPU loss: reliable messages lost |
| --- | --- | --- | --- | --- |
| `79b422b` | 127, 138 | 129, 181 | 6.0 | 331,503 |
| Feeds yield above a standing lag of 8 ms | 155 | 217 | 19.6 | 10,308,860 |
| Feeds yield above a mean lag of 6 ms, which also lengthens the suspicion timeout | 65 | 196; 103 without feeds | 4.0, 7.6 | 4,021 and 1,390,026 |

The simulation predicted none of this. Its hosts share their cores evenly at every instant, while a real node waits for whole time slices.
So a saturated host shows no standing lag: 99% of the feeds flowed at 28 cores, and the gap without a fault was 156 ms.

In the worse run of the last row, the overload lasted to the end, 27 s later. Duplicates were 6 to 9 Gbit/s and repairs 4 to 8, of about 55.
I think that a hole is requested again, from every parent, while its repairs wait in a queue. The committed version therefore backs off, starts
no optional detour for 2 s after an overload, and yields feeds above a mean lag of 2 ms beyond the batch interval.

That version ran on real processes only after it had been withdrawn, on a faster machine. Each figure is one run, and the builds did not strictly alternate.

| Build | Gap at full rate, ms | Gap at the peak, ms | Cores at the peak | CPU loss: gap, s | CPU loss: reliable messages lost |
| --- | --- | --- | --- | --- | --- |
| `79b422b` | 82, 115 | 94, 99 | 19.8, 19.3 | 4.1 | 41,303 |
| `922c8e2`, without this design | 86 | 105, 107 | 20.6, 20.3 | Not run | Not run |
| With `759c1c3` | 47, 73 | 68, 103 | 23.9, 23.0, with over 92% of the feeds | 2.3, 4.6, 2.0 | 0, 486, 0 |

So the withdrawal was probably a mistake. The design should return once it has also run on the slower machine, because these runs do not separate
its last changes from the faster machine's margin. Its gaps after a loss of CPU time are still far above 300 ms.

`922c8e2` needs about 5% more CPU time than `79b422b`. In a profile with this design, the receiver's `HandleMessage` and `Unpack` had 4% of the samples, probably
because their fields lie beyond what the engine prefetches. `759c1c3` widens that prefetch, whose own gain is not measured.

## Links that degrade without a fault

| Wide schedule of `79b422b` | Cause |
| --- | --- |
| 370, 5120 | A flow had 235 ms of credit, and a full link counted that as lateness. A standby flow that a new generation promotes keeps the credit of its wait |
| 7886 | The link degraded for loss 1.9 s after the loss had ended. From reading: a longer round trip lowers the limit below the old score |
