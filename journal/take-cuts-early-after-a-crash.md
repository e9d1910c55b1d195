# A take cuts early after a crash

What this entry leaves open is fixed from cluster version 4: see [one owner for each output](output-ownership.md).

- **Found** while fixing [the same after an orderly restart](take-cuts-early-after-a-pause.md). A gateway that crashes while a take is pending leaves the output silent for the taker's latency, in place of the displaced stream's.
- **Cause.** Without a checkpoint, the new process cannot tell a pending take from one that has cut. It cuts at once, so that a displaced stream never returns.
- **Open.** A fix needs the time of the take in the table, or each cut on disk.
- **Test.** `TestCrashKeepsTheTimeOfACutBeforeTheVersionIsRaised` is marked as expected to fail.
