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
does not send the address, and a take cuts only where both leases agree. One claim covers all the site outputs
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

## Open

If the source gateway of a merged booking dies within the skew of a handover, the backup source replays into the later
booking what the earlier one has sent: 5 messages in 1 of 2,000 schedules. Receivers drop a replay only within one stream.
