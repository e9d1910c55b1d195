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

## Links that flap because a host stalls

At [full size](full-size.md), up to 365 of 400 streams had a new generation before any fault, which doubled the traffic of saturated relays against I14.
`TestStallingRelaysCauseNoBypass` pauses two nodes at a time for 90 to 250 ms, 80 times, under 12 streams.

| Change | Generations added |
| --- | --- |
| None | 43 |
| Nodes report the ages of their last stalls. A brief outage near one counts neither as a flap nor as churn, and starts no plan | 9 |
| The 1.5 s before a bypass run for each failure. They ran for each stream, so a series of different brief failures used them up | Only reconnections |

- A node that keeps running while its host's network stalls sees all its links go down at once. The leader infers that from `down_count`, also for nodes of `dbaeebd`.
- A lasting degrade was spared only if an end shed streams, which comes long after it begins to lag. Nodes now report that they are overloaded.
- **Rejected:** a flag on the link's `down` state. The stalled end usually has the link up again before it reports, and the other end cannot know the cause.
- **Rejected:** only the latest stall. A new leader replays the links' events, and would count the earlier outages again.
- **Cost:** a real fault within 3 s of a stall is bypassed up to 1.5 s later, and one flap of it is not counted.
