# A new backup input inherited a manual selection

- **Found by** a tester of the connectors. An operator selected the backup input, removed it, and later added another. That went on air by itself.
- **Cause.** The stream kept its selection without a backup input, and the gateway's new selector had not followed it.
- **Fix.** An update that leaves the stream without `source_mode` `switch` clears the selection. The next revision is above the count of updates, so it never repeats an earlier one.
- **Test.** `TestNewBackupInputHasNoEarlierSelection`.
