# After a restore, a report covered the undone stream

Found by a tester of the operator's tools. After a backup, a deletion, a new stream with that id and a restore, `stream report` ended at the restore.

Cause: the stream with the highest number counted as the latest.

Fix: the latest is the one in the state, or else the one with the newest version.

Test: `TestReportCoversTheStreamThatARestoreBroughtBack`.
