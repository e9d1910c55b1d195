# The Raft library, and stalled disks

## Problem

With hashicorp/raft, a leader whose `fsync` blocked kept sending heartbeats from other goroutines: no
change was acknowledged in 30 s. A follower that lost the response to its first entries after a snapshot
never caught up. The transport already forged terms to step down, and injected `TimeoutNow` to campaign.

## Options

1. Steer that library further: suppress its heartbeats, and invent the log entry at the snapshot's index.
   Not built. Its main goroutine writes the log, so it cannot step down while that write blocks.
2. **Chosen: go.etcd.io/raft.** It does no I/O. Each input is an event under one mutex, and the disk, the
   applier, the witnesses and each connection have their own goroutine. The gates hold real messages.

Three alternating runs on a 32-core machine. The growth rows are the previous release with only this package replaced.

| Measure | hashicorp/raft | etcd/raft |
| --- | --- | --- |
| `BenchmarkPropose`, 4 KiB | 3.35 to 3.51 ms | 2.14 to 2.35 ms |
| `BenchmarkPropose`, 64 KiB | 4.42 to 4.89 ms | 2.94 to 3.29 ms |
| Growth, seed 11: requests a second | 461 to 522 | 497 to 515 |
| Growth: 99th percentile | 418 to 462 ms | 442 to 476 ms |
| Growth: peak memory | 473 to 486 MiB | 439 to 453 MiB |

A commit is faster because the leader and the followers write at the same time. The request rate does not depend on that.

## What the new library does not do

| Finding | Consequence |
| --- | --- |
| A follower that returns without its log panics on the first heartbeat, because the leader remembers its match index | On each new connection, the leader removes the follower from its local configuration and adds it again |
| It has no call to step down or to raise the term | The state machine is created again from the log, as in a restart |
| Its election timer is random, from one to two timeouts | Followers call `ForgetLeader` and `Campaign` in turn, from 600 ms on. The poll is gone |
| A membership counts from its commit, and the old storage has no commit index | The migration commits up to the last change but one. Witness quorums still use the last one, or a removed manager would be needed |
| A follower refuses a snapshot that does not list it | Snapshots for followers are built on demand |

## What failed

- **Backing off only as a candidate.** With writes of 700 ms, a voter campaigned before its vote was on the
  disk, and 7 of 30 runs had no leader after 16 s. Voters now double their timeout too, and pre-votes skip
  the disk: 0 of 60.
- **Keeping the last snapshot in memory**, with 16 MiB of trailing entries. I expected it not to matter. Peak
  memory was 617 to 644 MiB. Both designs are in "Replicate the managers with go.etcd.io/raft", and were
  replaced in "Elect a leader on slow disks, and build snapshots on demand".
- **Losing the n-th write after a snapshot**, for n up to 8, did not reproduce the old fault: TLS handshakes
  used up the count. The test now loses responses once the follower's disk has the next entry.

## Stalls and crashes

A write that lasts 2 s makes the replica silent until it ends, and an idle replica writes once a second.
Exiting was rejected: a process with a thread blocked on a frozen volume cannot end, and a freeze for a
volume snapshot passes by itself. The real-process test blocks `fsync` with a seccomp notification, so it
needs no privilege and no switch in the product, and it runs against the previous release too.

A crash now ends by SIGABRT. Moving invalid configuration to status 78 would also have separated the two,
but it would have changed a documented status, and left copies of the old unit wrong.
