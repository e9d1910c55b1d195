# What a site's holder claims, and when it is too late

## Problem

The holder claimed a message as soon as it had written it. gosrt sends on a 10 ms timer, so a killed or paused holder took 1 to 3 packets of 5 ms with it.
The lease also knew only whether a gateway ran and had every message. 5 of 10,000 combined schedules paused a site's output for 0.3 to 2.5 s,
with a holder that waited for a repair, or after a drain had given the lease to a partner that was still playing the backlog of a pause.

## SRT

| Option | Verdict |
| --- | --- |
| Claim what the peer has acknowledged | Not built. It repeats a round trip plus two timer ticks |
| Claim a fixed 12 ms late | Not built. A late tick still loses, and a cut-off repeats 28 ms |
| Hold encoded packets in the proxy, and release them from the event loop | Not built. Exact, but it puts a timer on each packet and lets one peer delay the other outputs |
| Limit the unconfirmed content to 20 ms | Not built. A loop that needs 22 ms for a claim and its echo would never keep up |
| Claim what the proxy has sent | Loses nothing. By itself it repeats 24 ms at one of ten phases of a cut-off |
| The same, and pause while an echo takes longer than the previous one | Chosen. At most 20 ms in all 30 cases of `TestQueueingOutputLosesNothingAtATakeover` |

The pause follows the measured round trip and each echo ends it, so an understated delay cannot stop the output. That was the objection to an earlier end of the contact.
It applies only to a stream with an SRT site output, whose timer hides pauses of that length.

## A gateway that is alive but late

The node's lag covers a slow loop. After its return, none of the 10,000 schedules lost a message to a slow reader, against 92 before.
The lag does not cover a playout buffer that is behind, or a path that waits. The standby already has the evidence for both, in the holder's progress:

- It is ready only if its own playout has reached a progress of the last 150 ms.
- It asks for the lease if the progress has not moved for 150 ms while its own queue has waited as long.

The second rule looks at movement, and not at the queue's delay alone. After a takeover both gateways have the same backlog, and would pass the lease back and forth.

Wrong guess: that these two rules were enough. In two schedules the outputs had just been added, and the standby counted the messages before them as missing.

## A merge across two bookings

Each source gateway divides the flow at `end_at` by its own input's arrivals, so a takeover at that instant repeats the skew in the next booking (6 of 10,000 schedules).
Only a receiver knows what it has. An output that passes to the next booking therefore keeps the earlier booking's last RTP ID. It applies only if one of
the two had a replay, because two unrelated encoders often share SSRC 0.

## The end of an SRT input

A stream's end closed its input, with the last 120 ms inside. Counting them would have put a discontinuity at the end of every booking.
The input now stays open for its latency, and a message belongs to the stream if it was received before the end. No SRT packet is changed.

## Real processes

8 runs of all 14 pair faults on full links passed at once on a 32-core machine. With 14 clusters on it, whose native receivers had gaps of up to 88 ms without a fault, 10 failed, for three causes:

- The test's SRT decoder had an idle timeout equal to the keepalive interval, so it dropped an idle connection every second, and the first 9 packets with it.
- I had sorted the decoder's packets by converted kernel timestamps, which reordered them. The released build failed that too. The sort is gone, and both gateways' UDP outputs go to one socket.
- 4 cut-offs repeated 5 to 11 packets of 5 ms. That is the first point below.

The multicast decoder also lost 1 to 4 packets on a busy machine, probably in its default socket buffer. It now has the UDP decoder's.
With 5 clusters at a time, 10 of 10 runs then passed: no loss, at most 4 repeated packets, and gaps of at most 112 ms.

## Left open

- The bound of 20 ms is one of time, and a backlog leaves at twice its speed. A holder that stalls for 20 or 35 ms and is cut off at that instant repeats 36 or 44 ms
  of a UDP output, and 32 ms of an SRT one (in virtual time). A limit on the unconfirmed content would bound it, but must not slow an SRT output's catch-up. It is not built.
- The site's outputs share the playout buffer with the gateway's own. If the holder fails while its partner still plays the backlog of an outage, the takeover waits for that backlog.
- A holder that fails within 2 s of its own takeover loses what it kept for an SRT decoder that had not connected yet.
