# One Apply

## Problem

A derating stores `PacedBps`, which depends on the ledger at the time of its command. Two paths computed it from another ledger.
The leader applied an entry with the ledger that follows the whole entry, because it reused the one from staging. A restore
computed the value again from the final ledger. A derating followed by a deletion then gave three replicas up to two hashes, and the
comparison of hashes stops the one in the minority.

## Options

| Option | Result |
| --- | --- |
| Exclude deratings from the leader's shortcut, as topologies were | One line, but the next part of a command that reads the ledger would diverge again |
| Put `PacedBps` in the command | Changes the meaning of the log, so it would need cluster version 2 and keep both paths |
| Delete the shortcut, and restore only what the snapshot stores | Chosen |

The leader still reuses the analysis of each plan. That is a function of the plan and the graph alone, and `Apply` checks the graph.
With 300 relays, 1,000 sites and 600 creates in entries of 20, the leader's `Apply` rose from 0.12 to 0.14 ms a create to 0.49 to 0.59 ms, in three runs
on two threads. A follower's takes 0.70 to 0.82 ms in both builds. The rate of requests was not measured again; the shortcut had [raised it](admission-pipeline.md).

## What the random test found

`TestLeaderFollowerAndRestoredSnapshotHaveEqualHashes` uses reflection to require that every field of a command occurs. It fails
on `79b422b` at its first seed. With the two faults above fixed, 17 of 25 sequences still failed: `omitzero` wrote an empty
`credentials` object for an empty map and omitted it for a nil one, and a restore turns one into the other. I had guessed
that the reindexed ledger of a topology change was at fault, because the first failing entry began with one. It was not, also with
reordered links and a site that becomes a pair. 1,000 sequences of 60 entries now pass.

That fix changes the hash of a state with no certificate record, no revocation and no pending removal, after it has had one. It is not
gated on the cluster version, because a running cluster always has its leader's certificate record.

The same generator, compiled at `79b422b` with one such record in its first command, wrote six logs of 80 entries with a follower's hash after each.
Replaying them takes 0.2 s, and shows any change of `Apply` or of the snapshot that is not gated.

## A slow follower

Committed entries waited for the applier in a queue without a bound. Raft's `MaxCommittedSizePerReady` would only move them to the log in memory,
which is compacted after they are applied. A follower with 16 MiB in its queue now ignores appends, as one with a stalled disk does.
