# An interrupted `manager add` left a manager without a vote

A tester of the operator's tools added a manager whose disk was full, freed the disk and started it again. `status` showed three managers as `up`,
but the loss of one other manager then stopped all requests.

**Cause.** Only the request that added a learner promoted it, and no view showed that a member was a learner.

**Fix.** Once a second, the leader promotes a learner that has the log and is in contact. Until then it is `behind`. A requested change of the membership
waits for a promotion, so that the retry of an `add` is not refused because of it.

**Test.** `TestLearnerOfAnInterruptedAdditionIsPromoted`.
