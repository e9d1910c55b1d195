# The drain of a pair's link removed the backup source

Found by a tester of the core promises. A stream on its backup input went off air, and the drain was safe.

- **Cause:** The planner clears `HasBackupSource` without the pair's link, and that did not count as exposure.
- **Fix:** `checkSourcePairLink` refuses such a base plan, and the drain lists the stream as blocked.
- **Test:** `TestPairLinkDrainKeepsTheBackupSource`.
- **Cost:** That drain never becomes safe while the stream has both sources. A stream that has already lost its backup source gets it back only with its next plan.
