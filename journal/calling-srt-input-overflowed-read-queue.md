# A stalled calling SRT input lost acknowledged packets

Found by reading. The [larger read queue](srt-stall-overflows-read-queue.md) did not reach callers: gosrt wraps their connection, and the lookup of the field failed silently. Its test covered only a listener.

- **Fix:** The lookup unwraps a caller's connection.
- **Test:** `TestStalledCallingInputLosesNothingThatItHasAcknowledged`.
