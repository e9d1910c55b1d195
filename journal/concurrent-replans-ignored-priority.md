# After a failure, a stream of low priority got the only bypass

Found by a tester of the core. Eight streams lost a relay, and the third relay had room for one bypass. One with priority 0 got it,
and the stream with priority 9 went off air at the second failure.

- **Cause:** The reconciler listed its requests by urgency, but the leader started a goroutine for each. The simulation runs the list in order, so it could not see that.
- **Fix:** A request is decided only after the more urgent ones in progress have staged their first decision. Equally urgent streams are still planned in parallel.
- **Cost:** Streams with different priorities are planned one after the other.
- **Test:** `TestConcurrentReplansGiveScarceCapacityToTheHighestPriority`, which failed 20 of 20 runs without the order.
- **Not changed:** Each stream's retry has its own backoff. By reading, a lower priority whose backoff ends first can get capacity that is released later.
