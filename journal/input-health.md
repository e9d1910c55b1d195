# Input health and merging

## Problem

At 79b422b three mechanisms judged an input: a signal monitor for selection, a pause limit for the history and a meter for the state.
All counted any message as a sign of life, and two of them raised their limits with the pauses that they saw. An encoder that sent null
packets, or whose pauses grew slowly to 900 ms, stayed on air beside a healthy backup.

The merger compared each packet only with the last one that it had passed on. One packet 5,000 ahead opened a hole of 5,000, and every true
packet then looked late. FEC on the same port did the same, and a restart with the same headers looked like late copies.

## Health

| Option | Result |
| --- | --- |
| A number, such as the share of good time | Not built. Two gateways compare inputs only through the lease's rank, which a partner of 79b422b must also understand. Its three usable values fit failed, degraded and good |
| An absolute pause limit of 700 ms for MPEG-TS | Written, and removed before any run. A sender may use its whole `burst_ms` of 1 s, and would have had a permanent alarm |
| A pause limit that only falls, from the sender's steadiest 2.5 s | Chosen. A sender that pauses for 900 ms from its first second, with no counter error, is taken for a bursty one |
| Switch on any error | Not built. A switch costs more than one continuity error, so it takes 3 errored seconds of 5 |

The first version kept an input in use degraded for 5 s. The simulation's remote-source schedule 11 then had two switches for one fault: the stream
fell back to an input that had paused 3.5 s earlier, and left it again when the other gateway returned. An input in use now counts as degraded only
within 1 s of a fault. That change broke the operator's selection of a degraded input, which had ended at the first clean second. It now
holds until the input passes the stricter test for a standby.

## Merging

A late copy, an outlier and a restart can have the same sequence number. They differ on their own input: a late packet continues
it, an outlier is followed by the old sequence, and a restart by the new one. So the merger keeps a probation list for each input.
Unlike RFC 3550 A.1 it stores those packets, and a restart loses none (100 seeds with skews up to 140 ms and 12.5% loss on each input).

Auxiliary packets are matched by checksum. Their sequence numbers cannot serve, because row and column FEC share a payload type and an SSRC.

Wrong guesses, each found by a test:

- Late packets need no case of their own. With a skew of 3 s, three of them passed for a restart after the leading input ended, and over 1,000 packets repeated.
- The merger would discard an old run in the standby's history. It took that run for the end of a hole, and 260 messages repeated at a takeover. The history now expires packets that the holder does not reach.
- One vote is enough for a new classifier. A contribution that starts with media and then FEC made FEC the main flow, and 0.5 s was lost.

## What is left

A restart that steps back by less than 150 ms of packets, with no silence, loses those packets. An outlier within 16 packets replaces the true one.
