# A topology change made the snapshot unreadable

A tester of the requests made a stream's source and its remote backup source one pair. The change was accepted. After the next
snapshot no manager started, and `backup` failed. Pairing either source with a receiver did the same.

**Cause.** `Apply` only renumbered the plans for the new graph, while the snapshot's reader validated them. A valid plan
reaches a source's partner over the pair's link.

**Fix.** The leader refuses a topology on which a plan or a specification stops being valid, and repeats that check for the streams
that changed after its decision. `Apply` must still accept the entries of earlier leaders, so the reader now accepts such a plan.
A partner counts as part of a plan's root only if the plan has the pair's link, so the reservations are those from before the change.
The stream gets a warning. A receiver that was paired with a source gets nothing until the stream is created again.

**Tests.** `TestTopologyCannotPairASourceWithAnotherGatewayOfItsPlan`, `TestSnapshotWithAPairedSourceOpensWithEveryReservation`,
`TestTopologyIsCheckedAgainstAConcurrentCreate`.
