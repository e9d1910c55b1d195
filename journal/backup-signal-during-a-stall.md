# A backup input that gets its signal during the source's stall discards that backlog (open)

- **Found by** a tester of the fix that lets a backup source without a signal wait for a stalled source.
- **Symptom.** The stream lacks what the source received from the start of its stall to the backup input's first message, 0.7 s in that run. The receivers report it.
- **Cause.** The backup source takes over as soon as it has a signal, and no node takes the source's older term afterwards.
- **Why it stays.** The backup source cannot tell a stalled source from a dead one. To keep the backlog, it would have to wait for up to `burst_ms` plus 2 s
  with a good signal, and so keep the stream of a dead source off air for that long. `TestDelayedTakeoverPublishesTheMessageThatEndsTheDelay` forbids that.
- **Test.** `TestStalledSourceKeepsItsBacklogFromAStandbyThatGetsItsSignal`, marked as expected to fail.
