# Gateway: endpoint schedules, marks and takes

## Problem

In `79b422b`, start, end, handover, draining and suspension each had their own flags and their own event
handler. Outside checks found five wrong answers where two of them met:

| Combination | Result | Cause |
| --- | --- | --- |
| An extension just after the end | Outputs closed for good | Closing left the retry time at "never" |
| A pause during a suspension | 1.8 s of blacked-out content on air | Suspension was judged at arrival |
| A handover to a lower latency | 0.7 to 1.7 s lost | The waiting queue held 3 s, and a pair's holder claimed messages that still waited in it |
| A handover with a backup input | 1 s lost, or the skew repeated | Health and the merge window belonged to the stream |
| Two streams with one UDP output | Interleaved | Only listeners were checked |

## Schedules

A binding is one stream's interval at one address. `decideAccess` compares it with the other intervals
there and answers granted, queued, displaced or none. The reconciler then moves or closes endpoints. It
reads no event, so an extension needs no code of its own.

| Option | Result |
| --- | --- |
| The manager computes each address's intervals and puts them in every stream's entry | Not built. A take would change several entries, and each extension or deletion of the taker would change them again. Managers of `79b422b` send no such list, so the gateway would need the second way too |
| The gateway derives them from the entries. A take is a rank in the taker's entry | Chosen. A take is one change, and its return needs no manager |

A pair's leases stay per stream, because the claims of `79b422b` are. Two streams at one address could then
have different holders, and interleave. So a queued or displaced stream lowers its rank at the gateway that
does not send the address. One claim covers all the site outputs
of a stream, so they wait together at a handover. The cost is a late start for one that the earlier booking did not have.

## When was a message ingested?

| Option | Result |
| --- | --- |
| The receiver estimates it from the source's timestamps | Has no reference after a restart, and cannot see a suspension that it missed entirely. Kept only below cluster version 2 |
| The source writes its copy of the managers' time every 250 ms | Not built. Its clock error leaks as much content, and a joining receiver waits for the next one |
| The source marks each packet with the time of the latest resumption that it knows of, for some seconds | Chosen. A mark follows the request by causality, whatever the clocks say. It costs 12 bytes a packet for 10 s at the default burst, and nothing afterwards |

A suspension discards the backlog, so only the latest start matters, and tables need no list of past intervals.

## When does a take cut?

Cutting at its start would pause the output for the taker's latency, 1.2 s by default. It cuts when its first
message is due. On real processes with full links, a programme at 2,000 ms and a taker at 100 ms, two takes and two
returns gave a longest gap of 16 ms over UDP and 15 ms over SRT, with a message every 7 ms (one run, on a 32-core machine).

## Wrong guesses

- The playout buffer looked right for a handover's backlog, but it stops pacing after 1 s, and would have sent
  the rest of 4.8 s at once. `playout.Backlog` keeps twice the rate however long the wait.
- The first address check compared a stream's URLs across the gateways of its site, and so refused every site output
  of a pair. No admission test had one; the first real cluster found it.
- The combined simulation found more, with 24 of 900 schedules still failing after the first fixes. A pair's standby cut to a
  taker on its own first message, and could then win the lease while the holder still sent the programme: it now follows the holder's
  progress. An ended stream with a failed source kept its address for 3 s: it now yields after 300 ms if the next stream is flowing.
  A contribution needs the backup source's own marks, because its backlog can reach the source after a resumption.

## Who decides a cut at a pair

The standby first inferred the holder's cut from the taker's progress. 4 of 10,000 schedules interleaved: a restarted gateway assumed the cut
and won the taker's new lease, or the holder died before its progress had reached a standby with a message in its queue.

| Option | Result |
| --- | --- |
| A take cuts only where both leases agree | Replaced. Nothing keeps them together while one gateway restarts or lacks a table |
| One lease for each address | Not built. The claims of `79b422b` are per stream |
| The gateway that sends the displaced stream cuts, and claims that. Its partner sends the taker only after the claim | Chosen. It is safe wherever the leases are |

The first version of it interleaved one message in 6 of 10,000 schedules. The displaced stream handed its lease over at the cut, because the
taker's lease had no holder yet, and the partner lacked the taker's entry. A follower now leaves only after its leader has.

A silent taker cut 300 ms after its latency even if its source lacked the table, which paused the output for 390 ms. Counting from the
source's first marker delayed every silent take by 46 ms, and failed its test. The cut now only waits for that marker, for 2 s at most.

## Messages belong to a booking by their arrival

A source read its backlog under the old period, and then applied the new one. A deferred source (I14) thus started a booking with up to 470 ms
of earlier content, and a stalled one ran 36 ms past the end. Reading the whole backlog at each table change was the smaller fix, but it moves a
deferred backlog into the shaper at every re-protection. The period now changes first, and each message is compared with it.

## A deleted merge

A new stream on the inputs of a deleted merge can start on the lagging input, and repeat the skew.

| Option | Result |
| --- | --- |
| A merge waits for both inputs before its first packet | Not built. It delays each start, and fails if the leading encoder is dead or the backup is remote |
| A closed output remembers its last RTP packet | Not built. It would drop the start of another encoder with the same SSRC |
| The source reports the stream as draining for `max_skew_ms` | Chosen. A create at its outputs already waits for the drain |

## Back references

Of the references between the package's files, 202 of 1,507 pointed up in the best order of the files. Most came from one `stream` and one `Gateway`
that every stage read and that also held every stage. With `environment` and `streamState` below the pipelines, it is 119 of 1,576, all within
one pipeline: between the files of one type, from `source` to its pipeline and selector, and from an output to its receiver.
Removing those would take a callback for each, which reads worse.
