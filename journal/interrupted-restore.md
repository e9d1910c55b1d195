# An interrupt made a waiting restore commit

A tester of the operator's tools pressed Ctrl-C while `restore` waited for a gateway. It skipped the wait, replaced the storage and exited with 0.

**Cause.** The context was checked only before the revocations were fetched. A cancelled fetch looked like a silent node, and the reservation ignores cancellation.

**Fix.** The last check is just before the reservation, which is the first step that cannot be undone.

**Test.** `TestInterruptedRecoveryChangesNothing`.
