# Replicas with different builds

## Problem

Reading `Apply` showed four ways in which two builds could reach different states from one log, none of them visible.

| Dependence | Now |
| --- | --- |
| The reserved rate came from the build's overhead factor | It is in each generation |
| The capacity check used the build's control share | It is in each topology command |
| The check of listeners used the build's URL parser | Only the leader makes it, on its staged state. Entries commit in the order of staging, so that is enough |
| JSON decoding dropped unknown fields, and an invalid command was skipped | Both stop the replica |

Entries of `c0872c7` have neither budget. I could have filled them in while decoding. Leaving the fields zero, with
the old formula as their meaning, needs no migration, and a snapshot and a replay give the same bytes.

## Comparing states

| Option | Result |
| --- | --- |
| Each entry carries the leader's hash of the preceding state | Exact, but a leader that has diverged writes an entry that stops every correct replica at each restart. It also needs an incremental hash. |
| The leader polls the followers | It cannot tell who is wrong. |
| Every manager polls the others, and stops if a majority agrees on another hash | Chosen. The same poll tells each manager the others' builds, which raising the cluster version needs. |

The hash is that of the snapshot plus the ledger's sums, so a new field is covered without further code. It is computed
off the apply path, and reused for 50 times as long as it took. Replicas are compared only when they happen to be at
one position, so a sustained burst postpones the check.

I expected the founding managers to differ in the times of the first entry, and left times out of the hash. That was
wrong: only the first founder writes it. I found out because a test that bootstrapped the third manager with another
topology saw no divergence.

Version 1 enables nothing. `c0872c7` cannot share a link or a Raft connection with this release, so there is no mixed
cluster to protect, and gating the draining of deletions on it would have kept a data loss in upgraded clusters.

## A fault that the fixtures found

The test of stored data updates a stream, restores an earlier backup and updates it again at once. It passed at first, and
later timed out with the stream still installing. Both updates had made a generation with the same number. By my reading of the
engine, a parent installed the restored table and dropped that generation's subscriptions, while its child went straight to the
new table and kept its own. A new epoch now skips generation numbers. That is a field of its command and not part of `SkipTo`,
because the logs of clusters that `c0872c7` restored retire generations by their old numbers.

## Testing an upgrade before there is a next release

A flag that raises the versions would ship a test switch, and would not be another binary. The test instead builds the checkout with `go build -overlay`
and four patched lines. The new frame precedes each subscription in its datagram, so a node that could not skip it would forward nothing. On its own, a
dropped frame would go unnoticed. The cost is a second compilation of nearly every package of the project.

Writing the procedure showed a race. It drains one gateway, restarts it and drains its partner, which can all happen within the one second between two
measurements. The partner's last measurement then listed no lease, and the drain called it safe to power off. The same held for a new leader without
measurements. A drain now also needs the other gateway's report that it holds the lease.

## A fault that the upgrade from `79b422b` found

In four of six runs, the drain of a receiving gateway never ended. I first took it for a regression and bisected, but the same commit both passed and failed.
The standby's state showed a missed position in an earlier epoch. It had restored those messages from its checkpoint just as the source's lease returned to
the other gateway. Their epoch was not in its timeline, so the holder's progress in the next one never covered them, and the standby stayed unready.
Restored messages now enter the timeline like any others.
