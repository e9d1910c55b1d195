# A restore interrupted a booking that had not changed

A tester of the operator's tools restored a backup from over an hour before a booking, while that was on air. It lost 1.2 to 1.8 s. The report was unconfirmed, because the
script edited the backup's times and its one real-time run lost nothing. The simulation reproduces it without an edit.

**Cause.** In the backup the booking was not yet in the nodes' tables. A node that fetched its table before the new leader's first reconciliation removed the stream, so it was a race.

**Fix.** A new epoch puts every booking that is due into its first tables, unless its source gateway answers that it lacks it. It applies no other transition: a wrong clock on a new host could otherwise end bookings for good.

**Test.** `TestRestoreChangesExactlyThePreviewedOutputs`.
