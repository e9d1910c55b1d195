# Gateway: no silent loss

## Problem

An outside client lowered a stream from 80 to 2 Mbit/s and lost 90 messages, with a discontinuity count
of zero. `send` followed by `stream delete` lost the last second. Both had passed every test, so we
followed a message through each queue and asked three questions: what bounds it, what does a change do
to it, and who learns of a drop?

## Audit

Counts are from the tests in `loss_test.go`, run on `c0872c7`.

| Queue | On `c0872c7` | Now |
| --- | --- | --- |
| UDP socket buffer | Overflows counted at the source only. A lower rate was applied before the socket was read: 311 of 595 lost. An input change read at most 1,024 datagrams | Read to its end under the old settings. An overflow is an `input-loss` at each receiver |
| Second sender's queue | Bounded; drops counted as rejected | The same. They were never part of the stream |
| SRT receive buffer | Losses counted at the source only. Its limit fell with the rate | `input-loss` at the position of the gap. The limit never falls |
| Inbox | Blocks, never drops. But when a native input was replaced, its abort record was never read | The source itself signals the abort |
| Policer | Counted at the source only: 241 missing, 0 discontinuities | One `input-loss` for each run |
| Hold queues (new) | | Burst plus 2 s, oldest dropped first. `discard_count` and `input-loss` at a source, `loss` at a receiver |
| Packer | Up to 50 ms of messages vanished with a deleted stream | Flushed ahead of the end signal |
| Stream log | Holes are discontinuities. Its limit is the forwarding engine's concern | |
| Unpacker | Discards a partial message only at a discontinuity | The same |
| Playout buffer | Its limit fell with the rate: 78 of 9,214 lost. An overflow was no discontinuity. Its limit of 4 times the payload was too small for the entries of tiny messages. Vanished with a deleted stream | The limit never falls, and is 8 times the payload. One discontinuity for each run. Played out after a deletion |
| Pacer | A lower rate slowed stored messages | Each message keeps the spacing of its arrival |
| Output that is not open | 1,520 missing, 0 drops, 0 discontinuities | Counted, and one discontinuity for each run |
| UDP send buffer, outbox | Drops counted on the output only. The outbox's limit fell with the rate | Also a discontinuity of the site. The limit never falls |
| Native connection | A broken one is a `reconnect` | The same |

Two gaps remain. The kernel reports a socket's overflow with the next datagram, so one at the very end of
a transmission is counted late. And what SRT has acknowledged but not yet released, 120 ms by default,
has not reached the policer, and ends with its input.

## Limits that never fall

The first idea was to let a limit decay once the old messages had left. But they may still be in the
network when the table arrives, so that needs a timer fitted to the path. The limits only guard memory
that is allocated on demand, and the stream was once entitled to it. So each uses the peak.

## Signals inside the stream

A receiver must learn of a drop at the source, and of the end of a deleted stream. A status report has no
position in the sequence and needs a manager. For the end, the first proposal was a final plan generation
whose marker follows the last packet. That ties the gateway to the marker's ordering and adds routes.
A one-byte record in the stream is ordered and repaired for free, and needs neither. The source repeats
the end every 250 ms, for a best-effort receiver that skipped it. A dead source sends none, so a silence
as long as the log's retention also ends the drain.

## Holding

Leaving messages in the socket is the simplest hold, but it keeps the oldest, and only the burst plus
250 ms. A cut-off source used to survive the burst plus 2 s in its log. So a held source keeps reading and
policing, into a queue.

A flag alone has a hole: the process can stop after the loop has read the clock and decided that the table
is current, and resume to read a socket that another stream's sender has filled. So a message that arrived
after the step's time waits for the next step. This needs no threshold.

A receiver must hold as well, or repair would feed a removed output with what was sent after its removal.
Stopping its playout too would turn a short cut, which the latency hides, into a gap. It stops only
after a pause, when everything in it is overdue anyway.
