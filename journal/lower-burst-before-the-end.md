# A lower burst cut off the end of a stream

A tester of the core sent a burst of 10 s, lowered `burst_ms` to 100 and deleted the stream. A third of the accepted messages never arrived. A booked end did the same.

**Cause.** The deletion's timeout, the nodes' teardown of a booking and its reserved margin all used the current burst, while the source still held the
old one. A lower `latency_ms` had the same flaw, because the playout buffer shrinks by only 20 ms a second.

**Fix.** A stream stores the longest drain timeout that it has needed on air, from cluster version 3. A node keeps the longest drain time of each booking
in memory. A burst that is lowered within the old burst of the end keeps its reserved margin.

**Rejected.** Waiting for as long as a gateway reports the stream would let one stalled reader hold the capacity.

**Not covered.** A deletion below cluster version 3, and a relay that restarts between the change and a booked end.

**Tests.** `TestDeletionWaitsForTheBacklogOfAnEarlierBurstOrLatency`, `TestLowerBurstJustBeforeTheEndKeepsTheMargin`, `TestTeardownAllowsForAnEarlierBurstAndLatency`.
