# An isolated manager's report looked complete

A tester of the operator's tools cut `manager-1` off from the cluster, but not from the CLI. `stream report` exited with 0 and omitted a
stream that was on air, and a new token got 401, although the other two had a leader.

**Cause.** A replica without a leader answers reports itself, so that they need no quorum. Nothing marked that answer, and the client starts with the first manager.

**Fix.** The answer has the header `Treecast-Stale`. The client then asks each other manager once, and returns the marked answer only if none has a current one. The CLI says so.

**Test.** `TestReportAvoidsReplicaWithoutLeader`.

**Cost.** Without a quorum, a report waits for up to 2 s more for each manager that does not respond. A plain HTTP client must look at the header itself.
