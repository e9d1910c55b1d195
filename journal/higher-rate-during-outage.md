# A higher rate was accepted that the only live path could not carry

Found by a tester of the core promises. With two relays down, an update to 4 Mbit/s was acknowledged on a bypass of 2 Mbit/s, and 42% of the reliable messages were lost.

- **Cause:** `planRequested` ignored that no new bypass fitted, so the stream stayed on the old one.
- **Fix:** `checkHigherRate` refuses a higher rate if the new generations would cut off a receiver.
- **Test:** `TestHigherRateMustFitTheOnlyLivePath`.
- **Cost:** The refusal has the reason `unreachable` and no `max_rate_mbps`.
