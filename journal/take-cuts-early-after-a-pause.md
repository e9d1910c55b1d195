# A take cut early at a gateway that had paused

- **Found by** the combined schedules: output seed 1751 and combined seed 40143 had gaps of 475 and 338 ms at a take.
- **Cause.** A gateway that got a take while it was held made it due at once, because it could be of any age. After a pause of 80 ms, the output was then silent for the taker's latency.
- **Fix.** Such a take is no older than the hold, so it is due as if it had begun with the hold. A process that has never been unheld still cuts at once.
- **Test.** `TestTakeThatArrivesDuringAShortHoldCutsWithoutAPause`, and seed 1751 in `TestOutputSeedsThatFoundDefects`.
