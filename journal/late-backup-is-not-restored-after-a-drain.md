# After a drain, a stream whose only backup path is late has no backup (open)

Found by a tester of the operator's tools, with a `delay_ms` of 400 on the backup path. 130 and 200 ms do not show it.

- **Symptom:** Before the drain, the stream has a late backup and a warning. After `drain --allow-exposed` and `undrain` it has neither, and `undrain --wait` and `status --wait` time out.
- **Cause:** The planner refuses a plan that misses the 300 ms, so it never returns to the late backup. `planLessExposure` records only refusals for capacity.
- **Why it stays:** Recording this refusal would end the waits, and let the next drain start on a stream with less protection than it had. The planner would have to accept late backups, which I did not attempt.
- **Test:** `TestStreamWithOnlyALateBackupRecoversAfterADrain`, marked as expected to fail.
