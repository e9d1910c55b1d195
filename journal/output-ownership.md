# One owner and one cut point for each output

## Problem

Four protocols decided which gateway of a pair sent a URL: the stream's lease, a deferred move with a timeout, a transfer by marks, and a query with a notice. Each gateway derived
its part from the difference between two of its own tables, so a restart, a late table or a second update made the two disagree. Five known issues had that cause, with ten marked tests and seeds.

## Design

The table says which gateways may send each output: `URLs`, `SiteURLs` and `PartnerURLs`. From its first change of key, an output has an `OutputMove` and a lease of its own, at both gateways.

| Question | Answer |
| --- | --- |
| Who sends | The holder of the lease, eligible or not. A change of key changes only its rank |
| Where is the cut | At the first message that the source has marked with the time of the move, or later if the partner is not ready. The claim carries the position |
| And without contact | At that mark: one gateway stops there, and the other starts there |
| The partner lacks the first move | An output from the site's key follows the stream's lease until the partner claims its own. One from a gateway's key stays there while that gateway answers echoes |
| When is a drained gateway free | When it reports no lease that its partner could hold |

The lease's state machine is unchanged. A claim has three more fields, in those heartbeats that need them.

## Options

| Option | Result |
| --- | --- |
| Cut by the mark alone | Rejected earlier: exact only if both tables arrive within the latency |
| Derive the move from the gateway's previous table | Not built. It would work at cluster version 3, but a restart forgets it, which was the old fault |
| One lease for each address, across streams | Not built. Sharing an address is not transitive, and a mixed pair needs the stream's lease as it is |
| Every output of a pair under a lease from its creation | Not built. A pair with only outputs of its gateways would exchange 250 heartbeats a second and poll its receivers, and a gateway that restarts beside a dead partner would wait 1 s |
| A lease from the first move | Chosen. An output that never moves behaves and costs as before |
| Hand over as soon as the partner is ready | Built first. 1 of 100 transfer schedules then had a gap of 450 ms: the new gateway read slowly, and got messages that preceded the move |

Wrong guesses, each found by a seed:

- That a gateway which still sends without a lease may claim the move. Its partner then took over from that claim while it went on (output seed 389). It now claims the move only once it has heard the partner.
- That contact means that the partner has heard. A gateway that had been unable to send repeated two messages on its return (seed 593).
- That the latest move tells who sends without a lease. After three moves that one gateway had missed, both sent for 300 ms. The move now keeps its first gateway.
- That a gateway which still follows the stream's lease may claim the move. It could yet take over, and a slow partner sent without contact (output seed 606).
- That a late gateway should send all of its messages before the cut. That lost nothing, but delayed the new gateway's by up to 1.3 s in 6 of 900 transfer schedules. The new one now skips them, as a counted discontinuity.

`TestMovesLoseAndRepeatNothingWheneverTheirTablesArrive` draws up to four moves, tables up to 1.5 s late and a drain.

## The other faults

| Fault | Fix |
| --- | --- |
| A new lease waited 1 s for a partner that was down or lacked the table | The usual 80 ms, once the gateway has messages. Not after its own absence, and not if a reachable partner may be sending without a lease, as when a site gets its second gateway |
| A crash lost the time of a take | The table has it |
| A take cut before it had its source port | It is not due until then |
| A last-moment booking did not follow an ended taker | Receivers keep the booked start |
| A late backup input passed to the next booking | The backup source ends its contribution with a signal, and a booking that depends on it waits for that |
| A pause across a handover filtered the next encoder out | The input changes its filter by each datagram's arrival. What no socket has received stays a reported loss |
| A restart lost the end of a released stream | The checkpoint has its entry |

## Pacing a site's outputs

The claim now trails the send queue, so the loop no longer waits for those sends. Two rules keep a takeover within its 20 ms. A batch counts as confirmed only from when it has left,
and the workers stop 12 ms after the last step that had the lease. At 74 Mbit/s in virtual time, a cut-off holder repeated 16 ms, and a killed or paused one nothing. A backlog above 50 ms is not paced.

A sender on one of four cores sent an even 80 Mbit/s for 10 s, on a machine with a load of 60. The longest queue at a port of 100 Mbit/s in each second, from the kernel's timestamps:

| Output of a pair's site | KiB |
| --- | --- |
| `dbaeebd` | 31 to 52 |
| The loop sends the whole queue once a message has waited 8 ms | 20 to 27, and 77 to 136 in 10 of 22 seconds |
| A backlog above 20 ms is not paced | 16 to 28, and 104 to 184 in 5 of 33 seconds |
| A backlog above 50 ms is not paced, chosen | 19 to 28 in two runs |

A single gateway needed 14 to 28 KiB in the same runs, and `dbaeebd` 26 to 87.

On a machine with a load above 100, `TestEachOutputProtocolSurvivesPairFaultsOnFullLinks` saw a cut-off holder repeat 5 or 6 packets, where 4 are 20 ms, in 3 of 23 runs. It did in none of 7 runs before this work.
The cause is not known. Those streams are too slow to be paced, and two of the three runs had it at the SRT output, which has no send queue.

## The cost of one paced output

At 200 Mbit/s the output's gateway moves 0.58 to 0.61 Gbit/s for each core, against 0.74 to 0.79 at `dbaeebd`. The input's gateway, which paces nothing, has fallen from 0.91 to 0.95 to 0.80 as well.
Of 510 more samples in a profile, 240 are in the scheduler, 120 in stack growth and most others in more and smaller sends. Bursts of 1.2 ms need a wake-up each, which is the price of the even spacing.
A worker that waits for the timer itself, and so keeps its stack, gave 0.52, 0.54 and 0.59 against 0.50, 0.58 and 0.57 in alternating runs. That is no gain, so it was dropped. At 20 Mbit/s both builds have 0.20 to 0.23.

## Moves at cluster version 3

Measured with tables 20 ms apart and a latency of 500 ms, a move to or from the site's key lost or repeated those 20 ms in 6 of 16 orders. A move straight to the partner's key lost 485 to 525 ms,
because the first gateway dropped its buffer.

| Option | Verdict |
| --- | --- |
| Restore the query and the deferred move | About 500 lines for the duration of one upgrade, with the restart faults that this design removed |
| Record the move once every node is upgraded | After a rollback, the two gateways would send the output under different leases |
| A start at the partner, up to which the first gateway sends | Built first, and removed. It covered only the move between two gateways' keys, only if the partner's table preceded the source's, and only with upgraded managers |
| Refuse the move on air until `raise-version` | Chosen. A refusal that names its remedy is better than an unreported loss. A leader of `dbaeebd` still accepts the move, which is a known issue |

## Size

Without tests, the gateway's packages have about 15,100 lines, against 12,771 at `dbaeebd`. The aim of fewer lines is missed.

| Part | Lines more than at `dbaeebd` | What they do |
| --- | --- | --- |
| `gateway`, `input`, `output`, `pipeline`, `schedule`, `driver` | 1,170 | The deleted protocols had 506 lines, and their replacement has 280. Takes between running streams, input checks, the fixes above and the split's imports came on top |
| `sendpool`, `runqueue`, pinned messages | 660 | The workers and the pacing, which raised the playout from under 1.6 to 3 Gbit/s |
| `udpio`, `udpsocket` | 340 | Status across goroutines, buffer sizes, the choice of an interface |
| `srtio` and its proxy | 300 | The bypass of the loopback socket, offload, fixes |
| The rest | -120 | |

A search for repeated runs of four lines found only imports, constants and one pair of locked accessors outside the tests, and one for functions without a caller found none.
Only the transfer at cluster version 3 and one accessor of the playout buffer could go, about 80 lines.

The largest part that a design could still remove is `output/take.go`, with 290 lines. It times the cut of `--take-outputs` at the receiver, and `stream take` builds on it.
Both could cut at the source's mark alone, but a cluster below version 4 still needs the timers, and a silent taker one timeout. That would not close a gap of 2,300 lines.

## Faults that longer sweeps found

Four of 10,000 combined schedules that had passed before failed with this design. In seeds 1128 and 2285, a gateway that had lost its disk waited for the timeout of a silent taker,
so the displaced stream returned. In seed 976, a take cut at a message that the partner had claimed. These are fixed, although that take still skips 450 ms of the taker's start.
In seed 9410, a taker was deleted 40 ms after its gateway's restart. The end cancelled the cut that was due, so the displaced stream started, and the taker's last message then cut in.
Such a taker now never cuts. Cutting at once would have silenced the output for the taker's latency, for the sake of one message.
