# A delayed takeover dropped the first burst after the source gateway failed

- **Found by** a tester of delivery. A switched stream got a burst every 1.5 s, and its source gateway was killed between two. The next burst was lost, wholly or in part.
- **Cause.** A regression from [the takeover delay](standby-without-signal-takes-over.md). A message ended the delay, but the lease was updated only after the input's whole batch had been discarded.
- **Fix.** During the delay, the standby updates its lease before it discards a message.
- **Test.** `TestDelayedTakeoverPublishesTheMessageThatEndsTheDelay`.
