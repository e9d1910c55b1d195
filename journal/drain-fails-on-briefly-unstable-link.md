# A briefly unstable link stopped the rolling upgrade

Found by the three upgrade tests of `test/deployment` on a loaded machine. `node drain --allow-exposed --wait` of a gateway or relay failed within a second, with a blocked stream.

- **Cause:** A stream that would depend on an [unstable link](unstable-links.md) was only blocked, and clients wait only for moving streams. The upgrade's own restarts counted as faults of the links, up to twice each: before and after the whole node counted as down.
- **Fix:** A link that is down while one of its nodes is drained has no fault. A stream that only an unstable link blocks is also moving, so clients of every release wait. The drain is still unsafe until the link is stable.
- **Test:** `TestDrainKeepsMovingUntilALinkIsStable`, `TestRestartsOfADrainedNodeLeaveItsLinksStable`.
- **Wrong guess:** Links degraded by the load. The logs had none.
- **Cost:** If the link stays unstable, `--wait` fails only at its `--timeout`.
