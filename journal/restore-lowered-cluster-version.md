# A restore lowered the cluster version without saying so

A tester of the operator's tools noticed that for a backup from before `cluster raise-version`.

**Cause.** The version is part of the state, and the preview compared only the nodes' tables and the bookings.

**Fix.** `restore` and its dry run name the lower version. They do not raise it, because such a backup is the way back to the previous release.

**Test.** `TestRestoreReportsALowerClusterVersion`.
