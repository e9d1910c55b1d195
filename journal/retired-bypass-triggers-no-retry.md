# A victim stayed off air after a bypass had released its capacity

A tester of the core promises deleted a pre-empting stream while an unrelated stream's bypass held the victim's link. The failed relay returned, the link became idle,
and the victim stayed `preempted`. A blocked drain and an exposed stream waited in the same way.

- **Cause:** Retries wait for a change of `ReleaseCount`, which counted only the retirement of a stream's oldest generation.
- **Fix:** Every retirement counts. The count is replicated state, so this needs cluster version 3. The test marks the bug at version 2.
- **Test:** `TestVictimGetsTheCapacityOfARetiredBypass`.
