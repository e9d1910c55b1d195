# A receiver at a pair reports a discontinuity although it has missed nothing

A tester of the connectors restarted both gateways in turn while `receive` waited for its sender. The copy was complete, and the status 1.

A connection that has been reopened counts as having a gap until it delivers a record that the other one has too. On an idle stream none comes.
A connection that starts with the stream's first packet now has no gap. Test: `TestPairPassesOnEachRecordOnce`.

If the stream had carried messages before, the status was still 1, and likewise after a restart of a site's only gateway or of the source, and if only the record
of the end was lost. The source now reports the size and CRC-32C of each finished transmission to the leader. After a discontinuity, `receive` and
`Receiver.VerifyTransmission` compare their own with it. Tests: `TestChecksumShowsWhetherADiscontinuityHasCostMessages`, and
`TestReceiverSucceedsExactlyWithTheWholeTransmission`, which no longer tolerates a wrong status. A checksum in the stream's end record would not have covered a lost end.

**Open:** the discontinuity is still reported before the checksum refutes it. Positions do not rise by one, so the client cannot tell that nothing lies
between two of them. Test: `TestPairThatRestartsDuringAPauseReportsNoDiscontinuity`.
