# Changing many streams at once

## Problem

Of 24 cameras whose dry runs each passed, 20 were admitted, and the operator had to undo them by hand. A production needs all of its streams or none, also if the leader dies.

## Options

| Option | Why not |
| --- | --- |
| The client sends one request for each stream, and undoes them after a refusal | It can die between them. An undone deletion is a new stream, and has been off air. |
| A prepare and a commit entry, with reservations in between | Every reader and the reconciler must know of prepared streams, and a new leader must finish or abort them. |
| Decide under the leader's staging lock, as a deletion by label does | Re-protection would wait for seconds of planning. |
| Decide each step on a copy of the state, and commit their concatenation as one command | Chosen. A replica applies a command whole or not at all already. |

The leader's checks of addresses and loops compare a command with the state before it. That refuses a new stream with the input of a pruned one. So the merged command
carries its steps, outside the log, and the leader checks each after those before it. A first, empty step checks a digest of all the streams that the request
names or selects, which covers the unchanged ones and new matches of a label. The same digest is the `selection` of a dry run.

## Steps that depend on each other

- **Order.** Deletions come first, then updates, then creates. An update that fails is tried again while others succeed, in alternating directions, so a shifted chain of bookings takes two passes.
- **Cycles.** Two streams that exchange addresses first release them, in the same command.
- **A pruned stream's outputs.** A plain create waits until the stream has drained, which would be a second command. The new stream takes them instead. The combined schedules then found
  a repeated message in 2 of 60 runs, both with merged inputs, whose two gateways change streams at different instants. Such a create is now refused.
- **Capacity that a stream on air releases** is free only once the nodes have its change. No single command can reuse it without breaking I3, so the refusal says which part to apply first.
- **Moves.** A step may need other streams moved, or its own before an extension. Moves change no specification, so they are committed ahead, after a simulation of the whole request. They hold no claim: a concurrent request can still take the room, and the lineup is then refused whole.

## Speed

`BenchmarkLineup` in `internal/control/admission` decides and stages 500 bookings of Palomar's peak with one end.

| Change | Create | Extension |
| --- | --- | --- |
| First version, on idle time of a loaded machine | 17.8 s | 17.1 s |
| Bookings with equal times are summed once in the ledger, measured likewise | 7.4 s | 9.7 s |
| The same on two reserved cores, with a cheaper check of capacity on apply | 6.5 s | 4.6 s |
| An update computes the bookings' peak only if it plans | 6.7 s | 1.5 s |

Every step had swept over all the steps before it, which was 60% of the CPU time. What remains of a create is the planner, with two thirds, and the peak, with a fifth.
Eight steps are planned on one state, and one that no longer fits is planned again. I had no quiet machine to measure a wider round on.

Through three managers on two cores, 500 creates took longer than the client's retry timeout, and their tables longer than the 2 s for which an answer waits. So the command
failed with an unknown outcome although nothing was wrong. The retry timeout of these calls now starts after that first answer.

## Secrets

A placeholder that must be sent back fails for files that people write by hand, so an omitted secret is kept too. An empty `passphrase=` could have meant removal, but that is
also what an unset shell variable gives. A secret follows its URL to another port but not to another host, because a stream key is sent in clear.

## Files

The variants tool wrote 92 forms of two files. None was misread. It showed that JSON refused the times that Python and `date +%z` write, that NaN failed only when the request was encoded,
and that a misspelt source was reported as a change of the source. 15 MB of `{},` took 6 GB and over 20 s to refuse, and as much YAML took 1.2 to 1.7 GB and 8 to 13 s, because the limits applied after parsing.
Counting separators first bounds that, and aliases are now limited in bytes as well as in nodes.
