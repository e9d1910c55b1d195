# An upgrade added a powered-off gateway to its plans

Found by a tester of drains. Upgrading the managers during a risk group's maintenance paused a site's output for 1 s.

- **Cause:** The earlier release omitted the group's gateway from the plans. The new leader added it again although it was drained and down, and its partner, not yet upgraded, waited for its claim.
- **Fix:** An omitted gateway that is both drained and down causes no new plan until it is up or undrained. A new base plan for another reason, such as a change of rate, still includes it.
- **Test:** `TestOmittedGatewayIsNotRestoredWhileDrainedAndDown`.
