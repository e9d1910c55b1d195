# A takeover of a merge's source loses the backlog of a disconnected receiver

- **Found by** a tester, also in the release `dbaeebd`. A site was cut off for 4.6 s, and the source gateway paused for 300 ms meanwhile.
  The receiver lost all 888 messages of the outage. Without the pause it lost none.
- **Cause.** A node keeps the packets of one epoch. A takeover starts a new one, so every node discards its log, and nothing can serve the earlier term.
- **Open.** A fix needs logs, keys and repair requests for two epochs at once, or a replay by the new source that covers the whole retention.
- **Test.** `TestMergeKeepsTheBacklogOfADisconnectedSiteAcrossATakeover` is marked as expected to fail.
