# One mechanism for every change to a live plan

## Problem

Updates, drains, defragmentation and re-protection must lose no packet, must survive a change of
leader at any step, and must let the leader plan many requests in parallel.

## The state is a value

Streams are immutable, and `Apply` builds the next state beside the current one. A clone is a struct
copy, a rejected command leaves nothing to undo, and a dry run is the real code on a clone. A node's
delta is a merge of two sorted slices of pointers. I had first planned a bounded change log for
deltas, with a snapshot for watchers that fall behind it; the pointer diff made both unnecessary.

Reservations are not stored with a stream. They are recomputed from its plans when it changes, which
keeps the state small. The cost showed in two places at 4,000 streams: restoring a snapshot (now
parallel), and a topology change, which at first validated and summed every plan again on the apply
path. It now renumbers the plans and the ledger's rows instead.

The reconciler keeps only timers. What a new leader needs (the confirmed generation, the position at
which each generation was committed, what is down) is in the replicated state.

## Wrong guesses that the tests found

| Guess | What happened | Fix |
| --- | --- | --- |
| A marker at the receiver shows that the new generation carries the stream. | With the leader dead for 1 s in mid-installation, a relay's new branch started 1 s back. Markers overtook that backlog, the old generation was retired, and receivers saw a gap of 306 ms. One of 360 simulated changes. | A new branch holds its first marker until it has no backlog. |
| A receiver that the reports show as cut off need not confirm. | One restarting relay looks like several failed links for a moment. Streams became active early and lost their first packets, in 8 of 10,000 fault schedules. | The outage must be unchanged for 2 s. |
| A refusal may be decided on the current ledger. | The leader died after it had committed the moves of a defragmentation. On the new leader the moved streams still held both generations, so the retried request was refused. Found on real processes. | Wait for streams that are about to retire a generation on a short arc. |
| A backoff can start when an attempt is made. | A withdrawn move was tried again at once, so the stream was never active. | It starts when the attempt ends. |

A higher rate needs two steps. If the source policed the new rate as soon as it had the new
generation, it would overrun the nodes that have only the old one. So the policed rate is the lowest
of all generations, and the stream is active only when the source has installed the retirement.

## Draining a home relay

At Palomar's peak, 288 of the 397 streams on the busiest relay have a site that is homed on it. No
protected plan avoids it. The options were to refuse the drain, to move to an exposed plan, or to
add a bypass and keep the base. The third is the default, because the stream stays protected until
the relay is really off, and `undrain` cannot be refused. It holds more capacity: 73 streams were
blocked, against 53 with `--allow-exposed`, which takes the second option (planner of b8f8b98).

A blocked move now defragments, as a create does. By itself that left 54 of 54 streams blocked, because most
holders were exposed by then and so could not move. With those movable too it left 42. With the later region
search the two figures are 44 and 37.

## A full backbone

`TestFullBackbone` repeats the changes on a mesh that refuses further streams. Its first version had 158
streams with a datagram every 20 ms. On two cores at a load average of 11, links timed out without a fault, and a
receiver missed a datagram during a drain with a relay killed. I attributed that to the host and did not prove it.
The default became 51 streams with a datagram every 60 ms, which passed all 24 kills.

The size was the cause. At `e5eca93`, `-streams 200 -datagram-spacing 20ms` admits 172 streams. On eight cores it passed in its one run, and used 4.4 of them.
On two cores, none of 12 runs passed, and the five that I read could not even start their streams. P2 needs hosts with enough CPU time, so CI keeps the smaller size.
