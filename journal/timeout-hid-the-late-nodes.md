# A timeout hid the names of the late nodes

With a dead region, a tester's `token revoke --timeout 6s` printed only "context deadline exceeded".

**Cause.** Each attempt takes 2 s and names the late nodes. The timeout interrupted the last attempt, and the client returned only its error.

**Fix.** The error of an interrupted attempt also wraps the last problem.

**Test.** `TestInterruptedRetryKeepsTheLastProblem`.
