# Admission trusted a link in each moment that it was up

Found by a tester of the core promises. A drain left a stream on a link with 15% of its capacity. A link that was down for 1.1 s of every 2 s never got a bypass.

- **Cause:** Admission saw only the current outage.
- **Fix:** The monitor remembers recurring faults. No move or retirement may depend on an unstable link, and re-protection avoids a flapping one. Recording degraded links as down was rejected: a shortage of CPU time degrades many links, and bypasses would add to the load.
- **Test:** `TestDrainDoesNotRelyOnADegradedLink`, `TestFlappingLinkGetsOneBypass`.
- **Cost:** A flapping link keeps its bypass for 10 s after its last fault.

## A link that stayed degraded

It got no bypass and no listed exposure, so a second failure caused loss. A new leader also counted all faults from zero.

- **Fix:** After 3 s, a degrade counts as a failure in `exposed_failures`. It gets a bypass unless an end of the link sheds streams or is reported as late, which keeps I14. A new leader replays the links' events.
- **Wrong first design:** Treating the link as unavailable, like a flapping one. A bypass for a real failure would then omit a receiver whose last path is that link. It now uses the link in that case, also a flapping one.
- **Tests:** `TestDegradedLinkIsBypassedOrExposed`, `TestDegradeOfAnOverloadedNodeIsExposedAndNotBypassed`, `TestBypassCrossesADegradedLinkThatIsTheLastPath`, `TestNewLeaderKeepsTheBypassOfAFlappingLink`, `TestBypassOfADegradedLinkCoversASecondFailure`.
- **Limit:** Reads show this exposure, but the answer to a create or an update does not, because it has no reports.
