# Bookings and pre-emption

## Problem

A reservation was "now, for ever". Booked as a scheduler would, tomorrow's 15:00 matches blocked the 20:00
match and today's news. Breaking news was refused in favour of idle reservations.

## The time axis

The planner reads one load for each arc and failure, in its inner loop. Three designs were considered, and only the last was built.

| Design | Verdict |
| --- | --- |
| One ledger for each interval between two starts or ends | A week has 20,000 intervals. A booking of five hours would edit about 600 ledgers, and a stream without times all of them |
| Fixed slots | Margins of a few seconds would need 100,000 slots |
| A list of bookings, swept for each request | Exact, and a change costs one copy of a list of pointers |

The sweep gives, for each arc and failure, the highest primary plus spare rate during the request's period. That is stored as
an ordinary ledger: its primary rate is the highest primary rate, and each spare rate is the remainder. A plan fits that
ledger exactly if it fits at every instant, so the planner did not change. Adding the highest primary rate to the
highest spare rate would have been simpler, but refuses plans that fit, because the two peaks need not coincide.

Streams without times stay in the ledger's rows, so a network without bookings does no sweep. Their period is all
time, and that sweep is cached for each arc.

Planning Palomar's peak without times took 4.22, 4.39 and 4.35 s of CPU, against 4.11, 4.03 and 4.20 s before, alternately on a busy
32-core machine. A profile shows no function of the time axis, and explains one point: `plan` validates each request twice. The other four are unexplained.

In a first profile, 41% of a peak's time went into inserting failures one by one into the rows. They are now merged in one pass.

Removing a stream from a peak ledger is exact only if that stream lasts for the whole period. So defragmentation
keeps the time axis, finds the instant of the shortfall, and plans each holder on the peak of the holder's own period.

## Packing

The guess was that bookings would pack better than live requests, because their plans move freely. On Palomar's day they showed no such gain.
A stream is sent once on an arc, so a live move already needs no extra capacity. And a booking in random order must avoid
the peaks of its whole period, while a live request sees one instant.

| Backbone scale | Moves | Refused demand in percent, for three random orders |
| --- | --- | --- |
| 0.90 | None | 2.70 (first order only) |
| 0.85 | None | 4.82 (first order only) |
| 0.90 | Defragmentation, as for live streams | 1.04, 0.66, 0.71 |

Requested live, the day needs 0.88 for 1%. An earlier build gave 0.36 for the third order, so the noise is about
0.3 points. Each run takes over three minutes, and those at 0.88 and below were stopped before they finished.

Planning all the bookings of a day again, together, is the untried way to the lower bound of 0.74.

## Starting without a manager

Installing a booking in the engine an hour ahead would send markers on links where it has no reservation yet. So
the table replica withholds the entry until 15 s before the start, and presents the end as a deletion. The engine did not
change, and draining was reused. All transitions that are due go into one update, which makes a handover one instant.

A sample of the managers' time can only be late, by the path or by a pause, so a node follows the highest recent sample. Following
neighbours in the same way would let one relay push every clock forward and end every booking. They are trusted only
after a restart, and later move a clock by at most 50 ms a minute.

Abutting bookings of one input hold the higher of their reservations in the margin, not the sum. The gateway makes that true: it passes
on the token bucket, and the later booking waits until the earlier one's shaper is empty. With a very short booking in the middle of three, deleting
it would have left the outer two overlapping without that credit. So a booking must outlast the margins to get it.

## Changes that must not overbook

- An extension that needs another plan takes two commands. In one, the old generation would run on without a reservation if the managers died before retiring it.
- An earlier end releases the rest only when the nodes have confirmed it, for the same reason.
- A pre-emption stops its victims first, and releases their capacity in the command that admits the newcomer. Otherwise a restoration or another request could take it.

The oracle's first long run reported a link at 1.44 of its capacity. It gave a stopping victim the times of its specification, which can be
wider than those of its last table entry: a victim that was first shortened loses its earlier end when it is stopped. No node ever gets those times, so
the oracle now keeps the last entry's. That cause was at first only inferred from the code. 300 runs then passed.

The run was traced later, at `06ef395` with the one-line build fix of `1ce5b19` and the unchanged oracle. Seed 17 is the first to fail, with 1.439 at step 93:

| Step | Stream `s3`, 12 Mbit/s | End in its specification | End in the tables | Reserved until |
| --- | --- | --- | --- | --- |
| 71 | Shortened for a booking | 04:30:00 | 04:29:53 | 04:29:58 |
| 93 | Stopped for another stream | 04:30:00 | No entry | 04:29:58 |

The oracle then let `s3` load its links until 04:30:05. A node with either table stops it by 04:29:58, so **the oracle was wrong and the ledger right.**
Nine of 300 seeds fail, at 1.08 to 1.56. Each has a stopping stream, and each is at most 0.999 when such streams end as they were reserved. The inferred cause was
incomplete: in several of them the victim was never shortened, but was extended while it was stopping. No node gets those times either.

## Choosing victims

For a given plan, all candidates are removed and then returned one at a time while the plan fits, which gives a minimal set. No single order is enough.
To free 10 Mbit/s from streams of 20, 10, 6 and 6, returning the fastest first displaces 12 and the slowest first 20. So up to seven orders around a
pivot rate are tried, for two plans: the closest refused one, and one found without any candidate.

Defragmentation before a refusal can take 2 s, so a request that may pre-empt gets 24 trials instead of 160.
