# The failover test killed a follower

`TestAdmissionIsLinearizableUnderManagerFaults` timed out once on a loaded host, while it waited for a new term after the first kill.

**Cause.** The test took the leader from one status and the term from a later one. After an election between them it killed a follower. The failed run kept no logs, so this is inferred: an election forced at that point gives the same timeout, and passes with the fix.

**Fix.** Both come from one status, read just before the fault. No limit or assertion changed.

**Test.** The same test.
