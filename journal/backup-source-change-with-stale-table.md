# A change of the backup source displaced a healthy source

- **Found by** a tester of the relays, with one source gateway and its relays cut off from the managers. Adding a backup source silenced the stream, and removing one put it on air.
- **Cause.** Only one of the two tables had the lease. The backup source got no claim, concluded that the source had failed, and published in a higher term.
- **Fix.** A backup source does not take over while the stream still arrives and has outlasted the source's claims. A real failure ends both together, so it is detected as fast as before.
  An added backup source may have no feed. One that has never had a claim therefore publishes an epoch without a term, which replaces only a silent epoch, and a source that is on air keeps the lease (see `returning-source-displaces-added-backup.md`).
- **Rejected.** A table flag that forbids a takeover until the change is complete. A backup that is added to a dead source must publish before the change can complete.
- **Cost.** A backup source that is added to a dead source, or starts a stream without it, goes on air up to 1 s later.
- **Test.** `TestAddedBackupSourceDoesNotDisplaceASourceWithAnOldTable`, `TestRemovedBackupSourceWithAnOldTableStaysOffAir`.
