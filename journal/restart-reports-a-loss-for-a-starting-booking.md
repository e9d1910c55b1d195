# A booking that starts during an orderly restart is reported with a loss

What this entry leaves open has since been fixed: see [one owner for each output](output-ownership.md).

- **Found by** a tester of [the fix that keeps such a booking's start](orderly-restart-at-a-handover.md). Its `gateway-down` incident had a `lost_count` of 10 to 41, and the decoder had every message.
- **Cause.** A span has `IsResumed` only if the checkpoint has refilled the playout buffer, and this booking had no message yet. The report then estimates the loss as for a crash.
  The manual calls that number an estimate, but other streams have 0 after the same restart.
- **Open.** No fix was attempted. `IsResumed` also puts a span on air from its start, which is wrong for a stream that is still waiting for its first message.
- **Test.** `TestBookingThatStartsDuringAnOrderlyRestartIsRecordedAsResumed` is marked as expected to fail.
