# A taker cuts before it has its source port

What this entry leaves open has since been fixed: see [one owner for each output](output-ownership.md).

- **Found by** a tester of [the order of rivals by a source port](source-port-rivals-compared-take-ranks.md). A deleted stream still played out to another address from the taker's `localport`.
  The taker's decoder paused for 0.82 s at a single gateway, and not at a pair. No message of the taker was lost.
- **Cause.** A take cuts when its first message is due, also while its output is queued behind the holder of the port. `isTakeDue` waits only for an earlier take.
- **Open.** No fix was attempted. A later cut would keep the displaced stream on air until the port is free.
- **Test.** `TestTakerCutsOnlyWhenItHasItsSourcePort` is marked as expected to fail.
