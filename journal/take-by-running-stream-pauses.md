# A take by a running stream paused the output

- **Found by** a tester of changes on air. A stream that already had a preview output at the site took another output, which was then silent for the taker's latency, 1.2 s. The history showed no errored time.
- **Cause.** The take cut when the taker's playout buffer released any message. The buffered ones preceded the start of the new output's interval, so the output discarded them.
- **Fix.** It cuts at the first released message whose mark has reached that start. The timer of a silent taker also waits while unmarked messages arrive, because they show that the source has not learned of the take. Without that, a source that learned 1 s late still paused the output.
- **Test.** `TestTakeByARunningStreamDoesNotPause`, and `TestCombinedSchedulesWithOutputChanges`. If any released message cuts, 4 of its first 30 seeds fail.
