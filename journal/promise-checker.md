# Judging the promises from a history

## Problem

`emulate` must judge 17,000 subscriptions at up to 14 million messages a second, on the cores that
also run the network. A checker that cannot fail is worthless, and one that fails a correct system
under two simultaneous failures is nearly as bad.

## What a receiver records

| Option | Size for Palomar's peak (computed, not built) | Verdict |
| --- | --- | --- |
| Every arrival time | 800 million records | Too large |
| A sample for each receiver every 250 ms | 4 million records, 130 MB, growing with the run | No 30-minute run |
| Totals and exceptions for each receiver, and one 50 ms timeline for each process | 17,000 records and 160,000 buckets | Chosen |

Exceptions are gaps above 300 ms, ranges of lost messages, and times of high latency. A correct run
has almost none. The player writes one `history.History`, and the checker and the report are pure
functions of it. The checker's tests therefore pass real probes through a defective path in virtual
time, and cover each kind of violation and each exemption from both sides in about 2 s.

## Verifying every byte

A message's body is a window into a 9 KiB random table, selected by a checksum of its header, its
size and its stream. That makes generation one copy and verification one comparison, and a message
of another stream fails too. `BenchmarkGenerateAndVerifyMessage` measures 147 ns for both
on one core of a loaded two-core AMD EPYC machine, with no allocation.

## Rate (P2) without rate windows

A rate over a window needs a tolerance, and a failover legitimately takes 30% out of one second.
The sender is evenly paced, so a receiver that gets less than the rate either loses messages or
falls behind. The checker limits how far: 300 ms above the receiver's own lowest latency. That finds
any sustained shortfall, given time: 2% in 15 s. Messages carry their scheduled time, so a stalled
sender shows as latency and is not omitted.

## Sequence numbers and the policer

A probe inside the gateway sees the policer's verdict, and gives a dropped message no number. An
overloaded stream is thus still checked for exact delivery of what was admitted. An outside sender
cannot see the verdict, so a stream that the workload overloads has only its receivers outside.

## Peak figures

The highest single second is always the one in which an overloaded sender spends its burst. The
report averages the seconds with the highest demand instead, the same ones for traffic and CPU, so
that their ratio means something. `demo` gives 0.472 Gbit/s against a nominal 0.47.

## Wrong guesses

- Message size first followed the sending rate. At `--rate-scale 0.004` an overloaded 24 kbit/s
  stream then sent 1,316-byte messages, the policer passed one every 440 ms, and the checker
  reported 100 gaps in a correct system. The size now follows the rate that passes the policer.
- A gap was first attributed to the latest fault before its end. A paused gateway's 4 s gap then
  appeared under `resume`. The cause is now looked for near the gap's start.
- "Latency is back to normal" cannot mean the level before the fault, because a detour is longer
  for as long as it is in use. Normal is the lowest steady level after the switchover.
- The first HTML page showed what the summary hid: on a heavily loaded two-core machine, the worst
  latency of `demo` (290 ms above normal) came in the first second of the streams, not at the
  failover (165 ms). See [startup-stalls.md](startup-stalls.md).

## Charts

The page has two line charts and two bar charts, as inline SVG from `html/template`. A JavaScript
chart library would have to be embedded in every report or fetched from the network. A Go plotting
library would add its fonts to the binary that every node runs. Neither was built.
