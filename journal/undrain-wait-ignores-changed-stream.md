# undrain --wait returned before a stream that was changed during the drain was protected

A tester of the core promises changed the rate of a stream with `allow_exposed` during a drain. The undrain's wait ended 1.5 s before its protected plan.

- **Cause:** The wait excuses an exposure that the stream's own request accepted, and the update made the drain's exposure look like one.
- **Fix:** A generation records that only the drains made its exposure unavoidable. That needs cluster version 3. The test marks the bug at version 2.
- **Rejected:** Excusing no avoidable exposure. A path around each of several risk groups does not imply a plan around all, so the wait might never end.
- **Regression:** A tester of the fix undrained a link that was too thin for the stream, and every wait hung. The exposure is excused again once the leader's attempt has failed.
- **Tests:** `TestAcceptedExposureThatNoPlanRemovesIsNoRecovery`, `TestStreamThatWasPlannedDuringADrainIsRecoveringAfterIt`.
- **Second regression:** Another tester restarted the site's other relay during the drain, and that refusal was taken for the attempt after the undrain. From cluster version 3 an undrain clears the refusals (`TestRefusalDuringADrainDoesNotEndTheRecoveryAfterIt`).
