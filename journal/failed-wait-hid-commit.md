# A failed wait reported a committed change as no-quorum

A tester of the CLI cut the managers off from each other during `stream delete --wait`. The command reported `no-quorum`, which means "no effect".

**Cause.** It returned the problem of the read that polls. The client made the same mistake when an attempt's response was lost and the last attempt got `no-quorum`.

**Fix.** Both are `outcome-unknown`. After a wait, the detail says that the change is committed.

**Tests.** `TestFailedWaitReportsCommittedChange`, `TestNoQuorumAfterLostResponseIsAnUnknownOutcome`.
