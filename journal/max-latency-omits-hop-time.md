# `max_latency_ms` omitted the time in the relays

**Found by** a tester of the delivery. Across seven busy relays, every message was 11 ms later than `max_latency_ms` 200.

**Cause.** The gateways share no clock, so a receiver takes its fastest message to be as old as the planned path delay. That counted only
the links. The time that even the fastest message spends in event loops was added to every message's latency.

**Fix.** Under `max_latency_ms`, the table's path delay includes 2 ms for each hop, the batch interval of a busy relay. Admission is unchanged.

**Test.** `TestMaxLatencyHoldsAcrossManyBusyRelays`.

**Cost.** On idle relays, such a stream plays up to 2 ms for each hop earlier than its `latency_ms`.

**The gateways.** Two of five reruns still had a median of 203 and 205 ms. A gateway that waits for a core runs every 4 ms, and a message waits for that
at the source, on its arrival and for its release. The budget had 5 ms for these 12, so the path delay now includes 7 ms more: `TestMaxLatencyLeavesTimeForTheBatchesOfBusyGateways`.
Twelve runs on two cores then had medians of 188 to 199 ms.

**Open.** In three of those runs, 7 to 22% of the messages were up to 9 ms late. Two terms remain uncounted, and the runs did not separate them. A node that often
waits for a core doubles its batch interval, up to 8 ms. And the playout removes an excess of its clock at only 0.5 ms a second. Only a measured time in each relay would be exact,
which needs a field on the wire. `TestMaxLatencyHoldsAcrossNodesThatWaitForACore` marks this.

**A regression.** Nodes [next to an overload](lasting-overload-hurts-too-many-streams.md) used batches of 8 ms, and a plan allows 2 ms for each hop. A tester throttled a relay beside a path of five hops with a limit of 41 ms.
The median rose from 26 to 44 ms, and 63 to 87% of the messages were late, against 0.2% at `2bdc820`. Nothing was lost.

The table now marks the streams with `max_latency_ms`, and a node that has one keeps its batch interval beside an overload: `TestMaxLatencyHoldsBesideAnOverloadedRelay`.
In two reruns of the tester's case, no message was late.
Such a node no longer saves its neighbour the CPU time of short batches. Older nodes ignore the field. An existing stream gets it with its next change, or with `raise-version`.
