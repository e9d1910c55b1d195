# ETags and topology versions repeated after a restore

A tester of the operator's tools read an ETag, restored, changed the stream, and deleted it with the old `--if-match`. An outdated topology file was accepted in the same way.

**Cause.** Both are counters in the state, which the restore set back.

**Fix.** A new epoch raises both to a billion times its number. That happens before the snapshot is written, so no log entry changes and released builds read the result.

**Cost.** After a restore, a client must read each ETag and the topology again, even if they have not changed.

**Test.** `TestVersionsThatARestoreHasUndoneNeverMatchAgain`.

Another tester found that a `stream switch` after a restore was ignored, because its revision repeated. That revision now exceeds the ETag's
counter, so the same step covers it (`TestSelectionThatARestoreHasUndoneIsNotReused`).
