# A deletion erased an outage from an earlier period's report

Found by a tester of the operator's tools. A report by label gave 15 errored seconds for a pre-empted stream, and 0 once the stream was deleted.

Cause: a report on several streams read only the versions up to the period's end. It took the stream for one whose deletion was never stored, and ended it at its last record.

Fix: the report also reads each stream's next version, which proves that it lasted until then. That costs one more lookup for each stream.

Test: `TestDeletionLeavesAnEarlierPeriodUnchanged`.
