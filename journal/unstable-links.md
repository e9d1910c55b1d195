# Admission trusted a link in each moment that it was up

Found by a tester of the core promises. A drain left a stream on a link with 15% of its capacity. A link that was down for 1.1 s of every 2 s never got a bypass.

- **Cause:** Admission saw only the current outage.
- **Fix:** The monitor remembers recurring faults. No move or retirement may depend on an unstable link, and re-protection avoids a flapping one. Recording degraded links as down was rejected: a shortage of CPU time degrades many links, and bypasses would add to the load.
- **Test:** `TestDrainDoesNotRelyOnADegradedLink`, `TestFlappingLinkGetsOneBypass`.
- **Cost:** A new leader counts the faults from zero. Still open: a link that is degraded but never down gets no bypass, and `exposed_failures` counts an unstable link as up (`TestDegradedLinkIsBypassedOrExposed`).
