# Delivery history

## Problem

A 4 s stall of an encoder left no event. A gateway's counters started again at zero, so a restart erased its own
outage: after 5 s dead, `max_gap_ms` was 33. Restarting each relay in turn wrote 28 `link-down` events and 6 `link-up`.
The options below were compared by calculation, and only the chosen ones were built.

## What to store

| Option | Volume at Palomar's peak (about 26,000 stream-receivers) | Verdict |
| --- | --- | --- |
| Totals for each receiver and 10 s | 225 million records a day | Far too many, and a dead gateway is located only to 10 s |
| One open span for each receiver, ended by the node's run, with message counts in each run | 140 runs a second of 3 KB each: about 50 GB of page writes a day on each manager | Buys only the exact loss of a dead gateway, which may be off by 1 s anyway |
| The same without counts (chosen) | One record for each receiver's life, and 60 bytes a second for each gateway | A dead gateway's loss is the message rate times the outage |

A run is uploaded only with or after the other records of its time. So time that a run covers and no incident touches is
proven good, and everything else is unknown.

## Exact loss

The engine knows lost packets, but users count datagrams, and the packer joins and splits them. A counter in the header
costs 4 bytes of a reservation that may not grow. A periodic record breaks the equal packet sizes that segmentation offload needs.
The first record of a packet always had a time offset of zero, so those 16 bits now hold the message number, at no cost. The
count of lost packets selects the multiple of 65,536.

## Who names the cause

My first plan let the source record an encoder's stall once, and copied it to each receiver in the report, which is 120 times
fewer records. It is wrong with two inputs, and a receiver must record a silence anyway before it can know the cause. So each receiver records
what its outputs saw. The ingest timestamps tell a pause of the encoder from one of the network without any other node's record.

A receiver cannot see a failover upstream: the gap is about 25 ms, like the jitter of a busy host, so a threshold would invent incidents.
The report derives failovers instead, from the links' records and the primary tree of that moment. They need no record at the receivers.

## Replication

Gateways that upload to two managers themselves would need a current list of members, and nothing would refill a replaced
disk: after two replacements within 90 days, records would be gone. The archive is therefore a map in which the highest revision wins, with
a push for the acknowledgement and a pull of each peer's change log for repair. A read sends digests, so equal replicas send no data.
bbolt was already a dependency.

## Events

A link left the recorded outage without an event when its node joined it, and joined it again with a second `link-down`. The open
pairs are now read from the replicated event log, which also lets a new leader end its predecessor's alarms without new state.
Input faults travel as a small field of the report, because decoding all measurements each second would cost the leader too much at growth size.

## What the outside client found

Six faults on one cluster agreed at once. Then 104 faults, on four clusters at a time on an overloaded two-core machine, found:

- Gateways that the host stalled for 100 to 300 ms caused gaps without an incident. The threshold is now 100 ms, counted from when an iteration was due.
- I had assumed that a restarted gateway joins at the live position. It sometimes gets a backlog: the decoder lost 241 messages, and rate times outage
  gave 874. Spans now hold ingest timestamps, and the estimate uses the ingest time between two of them.
- After a pause of 5 s the decoder had 6.0 s of gaps. The pacer reproduced half of the lost interval within the overdue backlog. That spacing is now limited to 40 ms.
- A loss was blamed on a link that failed seconds after it began.

With those fixed, 3 of 52 faults were dated up to 0.3 s early, because I preferred a dead gateway's last upload to its neighbours' records. Two were 230 to 250 ms
too long, probably because they began while an earlier backlog was still being paced; an incident now starts at the real last release.

The latest run had 104 faults on a machine with twice as many runnable threads as cores, and 9 disagreed. Five failovers that cost the decoder nothing had no incident.
Three dead gateways had a loss estimate a third too high, perhaps because an earlier overload had raised the mean message rate. One pause was 273 ms too long.

## Cost

Both gateways of 120 streams (925 Mbit/s), in the busiest 3 s of alternating runs on a 32-core machine, used 0.526, 0.526 and 0.542 cores before,
and 0.499, 0.494 and 0.432 with recording. The relays, which do nothing new for a message, moved by as much, so the cost is below this
method's noise. The change also doubled the prefetched part of a receiver, which was not measured by itself. That traffic is not MPEG-TS.
A message costs 10 ns to record and 56 to 70 ns to inspect as MPEG-TS, against about 3 µs for its whole way through one gateway.

Filling a database with 4,800 streams a day did not finish in 170 s, so the report was timed with 96 a day.

## The cost of recording at the peak

The limit is 3% of a gateway's CPU time. One profile of `treecast-bench peak` (32 cores, 140 gateways, 48,819 samples) gives 4.49%:

| Part | Share |
| --- | --- |
| `SampleStreams`, ten times a second | 1.65% |
| The rest of each sample | 0.63% |
| The spool: saving and uploading | 1.41% |
| Each message | 0.80% |

A sample no longer allocates for each output. An earlier profile, on another run, had 2.2% in `SampleStreams`. Not tried: sampling only
the receivers whose outputs have reported something, and saving the run record less often than each sample.
