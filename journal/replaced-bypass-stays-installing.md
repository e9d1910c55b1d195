# A stream whose bypass was replaced stayed `installing`

Found by a tester of `9c62325`. A stream with a remote backup source had a bypass, and a second failure left one receiver reachable only from
one source. The stream was delivered, but stayed `installing` until the repair, and blamed a healthy gateway.

- **Cause:** The new bypass dropped the whole plan from the backup source. Other receivers still needed that of the old bypass, so neither could be retired.
- **Fix:** Each part of a bypass omits only the gateways that its own source cannot reach. Earlier releases accept such a plan.
- **Test:** `TestReplacedBypassKeepsThePathsFromEachSource`, `TestBypassDeliversFromABackupSourceThatReachesOnlySomeReceivers`. Of 500 random sequences of four failures, 30 left the stream `installing` before, and none after.
- **Rejected:** Confirming the stream with both bypasses. That leaves the backup source without a bypass if both failures come together.
