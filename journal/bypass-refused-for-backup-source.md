# A backup source without a path prevented every bypass

Found by seed 38 of `TestRandomRequestsKeepEveryInvariant`. A stream with a backup source at another site got no bypass, and a change of it stayed unconfirmed until the outage ended.

- **Cause:** The bypass included the backup source whenever the source could reach it. Gateways relay nothing, so the backup source could still lack a path to a receiver, and the planner refused the whole bypass.
- **Fix:** The bypass omits a backup source that cannot reach all of its receivers.
- **Test:** `TestBypassOmitsABackupSourceThatCannotReachAReceiver`, and that seed.
- **Cost:** Such a backup source has only the base generation, as before.
- **Wrong guess:** The test's wait was blamed and loosened. It is strict again.
