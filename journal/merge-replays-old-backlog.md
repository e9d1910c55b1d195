# A merge put a paused backup source's old packets on air

- **Found by** a tester of the connectors. The backup gateway paused for 21 s. Its backlog reached the source during a pause of a bursty encoder, and went to air 15 s late, for the second time.
- **Cause.** The contribution dated each packet when it was sent, and the merger remembers copies for only 5 to 10 s. Unknown old packets during 150 ms of silence are what a restart looks like.
- **Fix.** The contribution carries the time of ingest, which the source converts with the lease's clock offset. The merger ignores a packet that was ingested 1 s before one that it has passed on.
  A limit at the backup source alone would not cover a backlog in a stream log.
- **Upgrade.** It needs both source gateways. An older backup source sends the time of sending in the same field, with the old result.
- **Test.** `TestMergeIgnoresTheBacklogOfAPausedBackupSource`.
