# Gateway pairs: the lease, and who originates a stream

## Problem

P3 covers any single node, but the death of a source gateway stopped every receiver, and a clean restart of a receiving
gateway lost its playout buffer. `TestCleanRestartOfAReceivingGatewayLosesNothing` shows the second on `c0872c7`.

Only the chosen designs were built. The alternatives below were rejected by reasoning, not by measurement.

## The plan's shape

A gateway that may have children is a relay with an output. A receiving pair is then an ordinary plan: `a` has its home as the primary parent and
`b` as the backup parent, and `b` the reverse. The backbone part is that of one dual-homed gateway.

Wrong guess: that the engine needed only to keep sealed packets for this. A relay does not repair what all its children have already passed.
A restarted gateway applied that rule to its own output, and waited 3 s for ten packets.

## A change of the source gateway

| Option | Verdict |
| --- | --- |
| The partner continues the same epoch and sequence numbers | It cannot know the last number that the dead gateway used. Two payloads under one number could join fragments of different messages |
| The source always selects, and the backup input always flows to it | The source's death would interrupt a stream that runs on the backup encoder |
| The lease holder originates a new epoch that carries the term | Chosen. A stale holder needs no fencing, because no node takes a lower term |

For `merge`, the new epoch replays from the holder's last safe packet. The replay passes the shaper, so each replayed millisecond beyond 40 adds to the gap.
That is why it reaches back 50 ms and not the 240 ms of a repair. The new holder also continues its partner's timestamps. With its own clock,
the receivers' minimum filter would take the replay's lateness for path delay.

Wrong guess: that the standby can always adopt its partner's safe packet. At a handover each end adopted the other's older one, after both had
trimmed their history. The new holder then waited 150 ms for a packet that nobody had: a gap of 162 ms instead of 95.

## The lease

The term's parity names the holder, so a handover and a takeover are the same step, and no message has to arrive exactly once.

"At most 20 ms repeat" is hardest for a gateway that is cut off but still reaches its decoder. A lease that lasts as long as the takeover timeout would repeat 80 ms.
Waiting for the partner's acknowledgements would stall the output at each cut of the pair's link. So the holder uses local evidence: it
stops when no neighbour at all has been heard for 12 ms. A false alarm only delays a few messages.

## Native receivers

Resuming at the other gateway needs 2 s of every stream kept there, whether or not anyone listens, and a timeout to notice a paused gateway. Reading from both
needs neither, and has no gap. It doubles the traffic on the site's LAN.

## A restart

Fetching the buffer again from the source fails for a latency above the source's retention. The gateway writes its buffers to a file instead, and fetches only what it missed.

## Results

In virtual time, with packets 4 ms apart (`internal/dataplane/gateway/redundancy_test.go`):

| Fault | Gap | Lost | Repeated |
| --- | --- | --- | --- |
| A site's output, holder killed or paused | 79 ms | 0 | 4 ms |
| The same, holder cut off | 67 ms | 0 | 16 ms |
| The pair's link is cut | None | 0 | 0 |
| `switch`, source gateway fails | 90 ms | The switch | 0 |
| `switch`, encoder stops | 104 to 109 ms | The switch | 0 |
| `merge`, source gateway fails | 95 ms ahead of the playout buffer, none behind it | 0 | 0 |

On real processes, a clean restart that took 176 ms stalled the output for 180 ms and lost nothing.

## What random schedules found

22 of the first 3,750 schedules on 32 cores failed, and 4 of 130 before them. Every defect was in a
gateway's return, none in its failure. `TestPairsSurviveSchedulesThatOnceFailed` has a seed for each.

- A gateway that restarts within the 80 ms timeout never looks dead. It inherited its previous run's
  term, and its partner combined the old clock offset with the new clock.
- A gateway that returns just after a takeover still claims its old rank, and got the lease back at
  once. A claim now counts only in the current term.
- The end of a hold stepped the outputs before the monitor had seen the pause.
- A gateway's catch-up delayed its partner's live feed on the same access link.

A later run of 10,000 had one failure, in a cut-off: the datagrams in flight on an access link counted as contact, so the repeat grew
by that link's delay. Stopping at the link's suspicion was not enough. A datagram now counts only if it was sent after the partner fell silent.

## Backbone

The planner treats a pair as one node with both homes. With a pair at every site and a backup source
for every stream, Palomar's peak refuses 0.23% of demand at `--backbone-scale 0.80`, the scale that
single gateways need, and nothing at 0.83. At scale 1 both reserve 61% of the backbone.
