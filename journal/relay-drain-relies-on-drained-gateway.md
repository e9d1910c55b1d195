# A relay was safe to power off by way of a drained gateway

Two testers, of the operator's tools and of the core promises, each drained a gateway of a pair, and then its partner's only relay with `--allow-exposed`. Both were safe to power off, and that took the site off air.

- **Cause:** A drained gateway stays in its plans, so the move off the relay made it the only path.
- **Fix:** A move or a power-off must cut off no receiver that survives the loss of a drained gateway. Each such gateway is checked by itself, because no plan covers two failures.
- **Regression:** A tester of the fix booked a gateway's window for the next week, which blocked that day's drain. A later window now counts only if it overlaps a window that the stream is leaving.
- **Tests:** `TestLaterWindowOfAGatewayBlocksNoDrain`, `TestDrainDoesNotRelyOnADrainedGateway`, `TestWindowDoesNotRelyOnAGatewayInAnotherWindow`.
