# A returning source displaced the backup source that was added meanwhile

- **Found by** the tester of the fix in `backup-source-change-with-stale-table.md`, which had caused it. In 5 of 7 runs, 9 s went to air again when the source's links returned.
- **Cause.** That fix started the lease of every publishing source above the backup source's term, even if it was cut off.
- **Fix.** The table says whether the change is still pending. The source keeps the lease against a first claim only while it is, and only if it has not been held since. A backup source publishes without a term only then.
- **Wrong guesses.** Deciding when the table arrives: a source whose links have just been cut gets it before it is held, and 1 of 4 runs still repeated.
  Starting a second epoch, with a term, when the change completes: 7 of 8 runs repeated, probably because a node refuses only the epoch just before its current one.
- **Test.** `TestReturningSourceYieldsToABackupSourceThatWasAddedMeanwhile`, `TestAddedBackupSourceIsPendingUntilTheChangeIsComplete`.
