# Takes on one reservation

## Problem

An affiliate's circuit holds one feed. `--take-outputs` needs both streams to reach the site, so it is refused there, and it cannot be
booked for a running stream. Removing the receiver from one stream and adding it to the other left 1.4 s of silence, and the return could be refused.

## Who holds the shared capacity

| Option | Verdict |
| --- | --- |
| A new kind of ledger row for a group of streams that exclude each other | Not built. Every reader of the ledger (peaks over time, throughput of nodes, victims, deratings, refusals) sums streams, and would need the new kind |
| Give each stream its own period on the access arcs | Not built. A holding has one period for all its arcs, and a release at any time must find the owner's capacity free |
| The owner holds a *floor* at the taker's rate, and the taker's plan has on-demand gateways that reserve nothing | Built. The ledger stays a sum of streams, and the return needs no admission |

The floor is a primary reservation on each link that the taker's plan uses, and it lasts as long as the record of the take, not only between its
two times. So a take that is booked for tonight holds the taker's branches on the backbone from now on. That wastes capacity, but a
reservation for a part of a tree and a part of a stream's life would need generations with their own periods.

## Who switches

DESIGN proposed cut records that the source writes into the stream. A take differs for each site, and the owner's source may be dead when an operator
takes its sites, which is a common reason for a take. So the gateway switches: `tablesync` rewrites its table at the take's time, and the output pipeline
sees a stream that gets another's URLs at a higher rank, as with `--take-outputs`.

The taker's source still has a part, which [its own section](#the-start-of-a-take) explains. Without a random-access point, the gateway subscribes to the next stream first, and cancels the other at the first frame. The two overlap by one round trip of the access link. The reverse order
would turn a lost subscription into a pause, and the simulation's check of the guarantees allows the overlap for 100 ms.

## A cut at a random-access point

The gateway cannot see the next stream's pictures before it subscribes, the circuit cannot carry both while it waits, and relays cannot decrypt.

| Option | Verdict |
| --- | --- |
| Switch at once, and drop messages until the point | A pause of up to one GOP, where 300 ms are allowed |
| Receive both until the point | Needs the capacity that a take must not need |
| Replay from the previous point in the relay's log | Up to one GOP of backlog, which the reservation's headroom of a sixth needs six GOPs to remove |
| The source announces each point down both trees, and the gateway subscribes from there | Built. It costs one small frame for each GOP and arc, and nothing for another payload |

The announcement goes to every child in the table, because the waiting gateway is not subscribed. A relay that an immediate take has just added knows nothing, so a query climbs to the first node that does.

Starting at the point is half of the work. Where the leaving stream ended within a picture, ffmpeg reported a corrupt frame, and AAC errors for the truncated audio. So each PID of the
leaving stream ends behind its last complete PES packet, which the playout buffer shows ahead of time, and each PID of the next stream starts at its next one.

Wrong guesses:

- That 25 ms between the change of the outputs and the first picture cover the new playout clock. It starts with the backlog of the subscription's round trip and then moves earlier, and in 3 of 10 returns it
  released the key picture before the outputs had changed. The estimate now counts from the announcement.
- That the table's timer could end a loan. The return now has no fixed time, so the output pipeline ends it, and the table keeps the loan for the longest wait.

## What the combined schedules found

Of 1,200 schedules with takes, 20 failed after the first fixes.

| Fault | Fix |
| --- | --- |
| A taker that the site already received aired its backlog from before the take, after an outage of the site | The receiver marks messages by their undelayed arrival, and the loan starts at that mark |
| The two gateways of a pair returned the outputs at different times, with one stream's lease at each | The standby returns when the holder claims that it has |
| A gateway left the owner while its partner, whose table was late, still got that stream from it | It cuts when that child reports its own cut. Waiting for the child to unsubscribe delayed 5 of 1,500 schedules by seconds, because a child keeps the old stream until the next one flows |
| After a restart during a take, the owner aired until the taker's first message | An owner that has not been received yet starts as yielded |
| A pair waited 1 s for the taker's lease if the partner had just failed | A lent output has never been sent without a lease, so the usual timeout applies |
| An extension that arrived after the taker's end resumed the take in the table only, so the outputs stayed silent (found by reading) | The interval becomes pending again |
| A gateway that waited for its cut took the stream to restore its partner, and delivered a packet twice | A stream that has yielded starts no epoch and keeps no graft |
| A taker was deleted, and the site had not got the table | The end signal in the stream brings the owner back |

## The start of a take

At first the gateway subscribed at the take's time, and judged each message by its arrival. The oracle then had two allowances that hid two faults: a site that joined
just after a stall of the source aired the backlog, and a failover at the take's time cost the taker's first messages and aired more of it at the end.
Without the allowances, 3 of the first 250 schedules failed.

| Option | Verdict |
| --- | --- |
| Each late packet carries its age | Not built. Most of a backlog waits in the shaper, behind the packer, and every stream would pay for it |
| Markers or answers carry the source's clock | Not built. A stalled source sends none, and a stored offset drifts until a booked take starts |
| The gateway asks the source for its position at the take's time | Not built. Each booked take would start a round trip to the source late, on a circuit without room for that backlog |
| The source has the starts in its table, marks its messages as for an added output, and announces the first marked packet | Built. All sites start at the same message, and the receiver's own marking is gone |

The gateway cuts at the announcement, so the owner stays on air behind a stalled source or a late table. If a failover delays its subscription, it joins at the announced packet.
A taker now leaves at the time of its release, unless the next stream waits for a picture. The cost is that a taker which sends nothing silences the outputs after 2.5 s, not 300 ms.

| Further fault | Cause and fix |
| --- | --- |
| A second take disconnected a pair's SRT decoder | The two gateways stop receiving at different packets. The standby kept its extra message, took the holder for stalled, got the lease and aired that message. A taken stream now discards it, and a returned lease follows the owner's. A fixed rank for the returned lease alone had failed, because the owner's lease moved too |
| A release reached one gateway of a pair, and the outputs paused for 0.7 s (seed 1469) | The other waited for its watch. A gateway that switches now tells its neighbours, and a partner with an older table fetches it at once |
| Between two takes, the next taker's source had just lost the managers (seed 179) | The gateway's query names the start, and a source that lacks it fetches its table |
| A standby that already received the taker discarded its first messages (seed 1000000040) | The outputs waited for the engine's cut, and that for the paused partner. The mark now suffices |
| A deleted taker cut in again (seed 558) | The guess that a second gateway had published was wrong. The merge published the backup's contribution behind its own end signal. It now waits for a contribution that it needs, and drops the rest |
| A gateway that had missed a take aired the owner after its restart | It had subscribed by the table on its disk. It now drops what it has held |
| An owner whose source had restarted during the take returned at twice its latency (seed 5190) | It joined at packet 0, which was no discontinuity, so the playout clock was the previous process's |
| An output that the owner got during a take stayed silent (seed 5064) | It waited for a cut that had passed |
| A gateway rejected its table from its partner (seed 7170) | A record had changed and changed back, and the partner had seen neither. A merge now prefers the listed revision to a newer one, and an incomplete download is repeated in full |
| The longest pause of 120 sites rose from 35 to 144 ms | An immediate take joined at the announced packet, which its new relays had to repair. On a new route it joins at the newest one, with 44 ms |
| The history counted a late start's backlog as lost | It subtracts the delay that the span has since made up |

One fault is open (seed 7262). The return has no mark, so an owner that joins behind a relay which lags airs that relay's backlog. Its source would have to mark the ends of the takes too.

## Measurements

| Test | Result |
| --- | --- |
| `go test ./internal/simulation -v -run Switches120`: 120 sites on circuits that hold one feed, latency 400 ms | The last decoder switched 545 ms after the request. The longest pause was 44 ms |
| `go test ./internal/simulation -v -run MPEGTS`: H.264 with B-frames and AAC, 30 cuts | ffmpeg decodes only pictures of the two sources, and reports nothing but the timestamps' jumps. Pauses of 62 to 130 ms |
| 120 sites as real processes of `treecast up` on 32 cores, circuits of 1 Mbit/s, latency 400 ms, a message each 25 ms | The last decoder switched 0.47, 0.49, 0.49 and 0.50 s after two takes and two releases. The longest pause was 105 ms, and 64 ms at a site outside the take. Nothing was lost or repeated |
| `go test ./test -v -run RegionalSwitching`: real processes, paths that differ by 40 ms | The longest gap at a decoder was 50 ms, and 13 ms at a site outside the take |
