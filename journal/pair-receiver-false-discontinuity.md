# A receiver at a pair reports a discontinuity although it has missed nothing

A tester of the connectors restarted both gateways in turn while `receive` waited for its sender. The copy was complete, and the status 1.

A connection that has been reopened counts as having a gap until it delivers a record that the other one has too. On an idle stream none comes.
A connection that starts with the stream's first packet now has no gap. Test: `TestPairPassesOnEachRecordOnce`.

**Open:** if the stream has carried messages before, the report remains. Positions do not rise by one, so the client cannot tell that nothing lies
between two of them, and it errs on the side of a report. Test: `TestPairThatRestartsDuringAPauseReportsNoDiscontinuity`.

`TestReceiverSucceedsExactlyWithTheWholeTransmission` tolerates the same result after a restart of a site's only gateway or of the source, and if only the record
of the end is lost. A fix needs the transmission's length at its end, and a way to take back a discontinuity that the Go client has returned.
