# A drain cut off the remote source that was on air

Found by a tester of the core promises. With one of the backup site's links down, a drain of its other relay took the stream off air.

- **Cause:** A bypass omits a source that it cannot reach, and then counted as delivering.
- **Fix:** `listCutOffGateways` compares the paths from each source, and that of the contribution.
- **Test:** `TestDrainKeepsThePathFromEachSource`.
- **Cost:** The drain is also blocked if the source that it would cut off is on standby.
