# A take cut early at a gateway that had paused

- **Found by** the combined schedules: output seed 1751 and combined seed 40143 had gaps of 475 and 338 ms at a take.
- **Cause.** A gateway that got a take while it was held made it due at once, because it could be of any age. After a pause of 80 ms, the output was then silent for the taker's latency.
- **Fix.** Such a take is no older than the hold, so it is due as if it had begun with the hold.
- **Test.** `TestTakeThatArrivesDuringAShortHoldCutsWithoutAPause`, and seed 1751 in `TestOutputSeedsThatFoundDefects`.

## After a long pause, and after an orderly restart

- **Found by** testers of the core and of the operator's tools. A pause of 2.5 s that covered a booked take's start left the output silent for 1.9 s more. A clean restart 0.1 s after a take left it silent for 1.1 s.
- **Cause.** The first fix counted from the start of the hold, although the booking or the output's interval has a later start. A new process cut at once, and discarded the displaced stream's restored buffer.
- **Fix.** A take counts from the latest of those times. The checkpoint lists the takes with their due times, and a take that it lacks has begun later. The field is new in `playout.gob`; earlier builds ignore it.
  Without a checkpoint a new process still cuts at once, because a take may already have cut. It then has no buffer of the displaced stream to lose.
- **Rejected.** Deriving the time from the interval's start alone: a take by a new stream has none, and a displaced stream could return after a crash just after the cut.
- **Tests.** `TestBookedTakeThatStartsDuringALongHoldCutsWithoutAPause`, `TestOrderlyRestartKeepsTheTimeOfACut`, `TestCheckpointKeepsItsTakes`.
