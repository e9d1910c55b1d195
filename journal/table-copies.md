# Copies of a node's table at its neighbours

## Problem

A node that started without a manager used its saved table, however old. An outside client showed two results. A gateway
reopened an input port that had moved, so one stream's content left at another's receiver. A relay that had missed a
generation never joined it, and the next failure stopped delivery for good. A third case needs no disk at all: a paused
gateway resumed and read the moved port. `test/catchup_test.go` shows all three on `c0872c7`.

The only parties that can tell such a node what it missed are its neighbours, and they must not be trusted with passphrases
or with the choice of an output.

## Authentication

I started from signatures: a signed manifest for each node, with a hash of each entry, and HPKE for the URLs. Single
operations on an AMD EPYC core:

| Operation | Time |
| --- | --- |
| Sign with ECDSA P-256 | 45 µs |
| Verify | 89 µs |
| Seal 200 bytes with HPKE | 143 µs |
| Encode an entry and seal it with a shared key | 2.0 µs |

I did not build the signed design. HPKE is randomized, so two managers would seal one entry differently, and a manifest of hashes
from one would not match the entries that a neighbour got from the other. Then I saw that only a table's owner ever needs to verify it.
Each certificate already names an X25519 key, so a manager and a node share a secret without any exchange, and one AEAD call gives
both secrecy and authenticity. The manifest lists revisions, which are the same on every manager.

The cost is that a manager must know the key of a node that is dead or watches another manager, so nodes register their keys in the log.
A holder cannot verify a copy either. It gets one only from a manager or from the owner, who could harm only itself.

A manifest is authenticated by an exclusive or of AES blocks, which a delta updates in constant time. SHA-256 of the whole list would cost
each manager the size of every neighbour's table for each update of each watch.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| What does a gateway's neighbour hold? | The whole table | Only shared streams, as for a relay. A gateway could then have a new manifest and an old input. Both homes share nearly every stream anyway |
| Who refills a holder that lost its disk? | The owner, from its own sealed records | Only a manager. Restarting every node in turn would then lose every copy |
| What is a manager's answer? | The position of a linearizable read that began after the interruption | Any update of the watch. After a pause it may come from the socket's buffer, and a follower may lag |
| How does a late delta apply to a table that a neighbour has advanced? | The watch's version is kept apart, and the newer one is used | A new watch. Under overload every node would reconnect |
| Where does the replica run? | On the agent's goroutines. The event loop only queues frames and detects pauses | On the loop, where decoding a snapshot would delay packets |
| Does a gateway wait for a dead neighbour after a short stall? | Not if another link stayed up | Always 1 s, which would turn a 75 ms stall during a relay failure into a gap above 300 ms |

I first meant to withhold a restarted gateway's streams from its engine. Holding its inputs and outputs covers the start, a pause and a cut with one mechanism.

## Cost

`go test ./test/admission -bench Growth -benchtime 1x -args -seed 11`, with three managers and 1,300 agents on one
32-core machine. Ranges are over three runs, except in the second row (two) and the third (one).

| Version | Clients | Requests/s | CPU seconds: managers | Agents | Reports |
| --- | --- | --- | --- | --- | --- |
| `c0872c7` | 128 | 538 to 605 | 154 to 166 | 37 to 45 | 26,000 to 27,000 |
| Copies, and a report every 25 ms | 128 | 173 to 184 | 353 to 361 | 269 to 302 | 217,000 to 235,000 |
| Answers also wait for the nodes | 128 | 95 | 692 | 491 | 343,000 |
| A delta costs a node only its own size; only installed updates bypass the limit on reports | 128 | 139 to 170 | 520 to 622 | 118 to 142 | 199,000 to 224,000 |
| The same | 256 | 189 to 206 | 440 to 478 | 104 to 108 | 148,000 to 158,000 |
| Waiting requests share one assessment of health | 256 | 212 to 252 | 350 to 388 | 94 to 129 | 136,000 to 148,000 |
| Watches share encoded entries | 256 | 240 to 258 | 337 to 361 | 95 to 106 | 134,000 to 142,000 |

Other work landed between these rows, including the new Raft library. Only the last two differ by one change.

I had estimated 0.2 cores for cloning and scanning a node's table on each update. It was half of the agents' time.

The shared entries ("Share encoded entries between the watches of a manager") gained less than the noise, and
"Remove the shared cache of encoded entries" takes them out. A node's neighbours are spread over three managers, so few share an entry.

The target of 300 requests a second is not met on one machine, whose CPUs are then saturated. Building and sealing the copies is 19% of the
managers' time, and the cipher 1%. What I would try next is to keep a relay's entry at three of its neighbours in a plan and not at all of them.
[Later work](growth-rate.md) raised the rate by a third in other ways.

The hub used to send one batch every 200 ms during a burst. It now waits 500 µs for each watch that it woke, up to 200 ms. At Palomar's size
and 50 requests a second, the 99th percentile to an answer that waits for the nodes is 48 to 67 ms. It was 22 to 23 ms without that wait.
