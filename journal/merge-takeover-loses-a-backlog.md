# A takeover of a merge's source loses the backlog of a disconnected receiver

- **Found by** a tester, also in the release `dbaeebd`. A site was cut off for 4.6 s, and the source gateway paused for 300 ms meanwhile.
  The receiver lost all 888 messages of the outage. Without the pause it lost none.
- **Cause.** A node keeps the packets of one epoch. A takeover starts a new one, so every node discards its log, and nothing can serve the earlier term.
  A gateway that had been without any link also joined the new term at its newest packet.
- **Partial fix.** A gateway requests a new term from its start, after an outage as a catch-up. In the simulation, the loss falls from 829 messages to the 2 s before the takeover.
  The history estimates that loss from the message rate. `TestDisconnectedSiteGetsTheNewTermOfAMergeFromItsStart` covers it.
- **Open.** The earlier term is still lost. A fix needs logs, keys and repair requests for two epochs at once, or a replay by the new source that covers the whole retention.
- **Test.** `TestMergeKeepsTheBacklogOfADisconnectedSiteAcrossATakeover` is marked as expected to fail.
