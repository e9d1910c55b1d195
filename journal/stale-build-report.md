# The cluster version rose with an old gateway running

A tester of the operator's tools rolled a gateway back to `79b422b` while it could not reach the managers. `raise-version` succeeded, and after a take that gateway sent two streams to one output.

**Cause.** The check used each node's latest report, whatever its age.

**Fix.** Only a report that arrives after the request counts. A limit on the age would have left a window of that length. The command now takes up to a second longer.

**Test.** `TestReportFromBeforeTheRequestDoesNotProveABuild`.
