# A stream with allow_exposed never regained its protection after an undrain

A tester of the core promises undrained a link while another stream held its capacity, and then deleted that stream. `status --wait` timed out on an idle network.

- **Cause:** A stream with `allow_exposed` got one attempt for each change of the topology, the outage or the drains, and none after a release of capacity.
- **Fix:** It is tried again after a release, if the graph has a path around one of its exposures.
- **Rejected:** Retrying every exposed stream, which would plan those of each single-homed site once a minute.
- **Test:** `TestStreamWithAllowExposedGetsReleasedCapacityAfterAnUndrain`.
