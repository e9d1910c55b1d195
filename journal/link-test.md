# Measuring a link on air

## Problem

A backup circuit that delivers a tenth of its capacity goes unnoticed until a failover. Only exceeding a circuit finds its
capacity, and the carrier's queue or policer does not know the scheduler's classes: it delays and drops the streams too.

## Options

| Option | Result |
| --- | --- |
| Fill the declared capacity in the lowest class | 90% loss for the streams on such a circuit. Not built |
| Dispersion of short packet trains | A policer passes a train at the port's speed. Not built |
| Trials at a slowly rising total rate, ended by the first queue or loss | Built |

The peer only answers each query with its clock and counters, so it keeps no state. The leader starts a test in its response
to a node's report. A connection from the leader would not reach a gateway behind a firewall, and a table entry would have
rebuilt every table. The test also ends by itself with the request or the leadership.

## What the simulation found

The first version passed its eight cases. Six harder ones showed three faults:

| Case | Fault | Fix |
| --- | --- | --- |
| A stream of 1.7 Mbit/s on a circuit of 2 | Queries every 10 ms and their responses took 128 kbit/s. That alone added 108 ms and degraded the link | Every 20 ms: 26 ms, and no event |
| A bucket of 250 ms | Trials of 1 s passed on the bucket's tokens, and read 9 to 12% high | A final trial of 4 s: 1 to 2% high |
| A policer, a round trip of 104 ms, 86% load | The link was degraded for loss | See below |

Wrong guess: that the loss was the tail of the trial, so that announcing it for two more round trips would cover it. A trace
showed drops for a whole second. A long link requests each repair several times, the repairs left at the declared rate, and the
policer dropped more. The scheduler now lends nothing after a trial with loss, which holds each stream to its reservation.
Doing so after every failed trial added 124 ms to a 0.2 Mbit/s stream, so a trial that ends with a queue keeps lending.

A sweep of 27 cases on a circuit of 7 Mbit/s (delays of 2, 20 and 55 ms; a queue, and buckets of 15 and 60 KB; streams of 1, 4 and
5.7 Mbit/s) then read 6.78 to 7.10 Mbit/s in 11 to 26 s. No best-effort message was lost, and no link was degraded. A queue added at most
36 ms, and a policer at most 120 ms, on a round trip of 112.

## Limits

A circuit with less than 64 kbit/s to spare cannot carry the queries. If the reservations exceed a policer but the traffic
does not, the pause does not bound the repairs.
