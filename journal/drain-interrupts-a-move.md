# A drain interrupted the move of a URL

What this entry leaves open has since been fixed: see [one owner for each output](output-ownership.md).

- **Found by** the combined schedules with output changes. A gateway was drained within 50 ms of a move between its key and its site's. Seeds 1012 and 1034 lost 2 s, and 1762 and 987 had a gap of 1 s.
- **Cause.** The partner changes the key when it has the update and sees the URL's gateway hold the lease. The drain handed the lease back before that.
  After a move to the site, the partner then waited for its timeout. In the other direction it dropped the lease that it had just been given, and the drained gateway waited for its claim to expire.
- **Fix.** While the URL's gateway holds the lease, a drain does not lower its rank for `moveTimeout` from the update. The drain reports the stream as `moving` for that long.
- **Test.** `TestHolderThatIsDrainedDuringAMoveCompletesItFirst`, and seeds 1012 and 1762 in `TestOutputSeedsThatFoundDefects`.
