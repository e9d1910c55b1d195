# Failover as state machines

## Problem

An outside client broke P3 on `c0872c7` in five ways: a relay that ran half of the time (3 s of delay, no failover),
5% loss on a 55 ms link, a burst before a failure (780 ms), flap damping that held down the last path (3.2 s), and a
lower rate after a burst (200 messages lost). Reading showed a sixth: a parent's death just after the child's own stall
got idle capacity for 10 s. With these faults added to the simulation, 11 of the first 40 schedules failed.

The old logic asked only whether a link was alive, and each earlier finding had added a flag: `isRejoining`,
`isStarvedRelay`, `rejoinEnd`, `stalledAt`, `Dependent`, and a trial with five fields and six fitted constants.

## What replaced it

Four tables in `internal/dataplane/protection`. The inputs are levels, not edges: each update computes the highest
request that applies, as RFC 6378 does. A missed event therefore cannot wedge a route.

| Decision | Options | Why |
| --- | --- | --- |
| How a node knows that it is late | The age of a branch's backlog; or what the scheduler owes to flows with a guarantee | Age is wrong: after any failover, the replay queues on healthy full links for a second, and they would all signal. What is owed grows only if the link did not give the rate. It is summed over the link, because one thin flow is "late" by a whole packet time |
| A link that is slower than declared | Wait for its loss; or measure the one-way queueing delay of hellos | A 64 KB queue is 400 ms on a 1.3 Mbit/s link before the first drop, so both |
| How much loss is a degrade | One ratio; or one that depends on the round trip | Two repair attempts fit into 240 ms at a round trip of 110 ms, and twelve at 10 ms. The limit is now the ratio that leaves one packet in 10^9: 0.06% and 4% |
| Wait to restore | Leave the primary unsubscribed, and return when the detour is silent; or keep both | The first needs a second failure detector for each stream. With both flowing, "return at once" needs no code at all |
| Who pays for such a detour | The reserved spare capacity (tried in `33f3c4e`, and it broke the next failure); or a lower class | Four priorities. Only a signal fail has a guarantee, but under a single fault the next two also get their rate |
| When to revert | A timed trial; or a sequence number | The child sends its position, the parent skips to it and answers if it has no backlog. No constant is left in it |
| Bounding the lead (I13) | Delay at the receiver, which needs the backup's position; or shape at the source | Shaping needs no signalling. Its cost is that a key frame no longer crosses an idle network at once |

The position frame turned out to be general. It also keeps a starved precautionary detour, a slow primary and a lagging
hitless tree within about 200 ms of the child, where each could lag by the whole retention before.

The shaper lets a packet go after `burst_ms` at the latest. Without that, a compliant sender of messages under 48 bytes,
whose framing exceeds the reservation, would queue for ever instead of using idle capacity.

`Dependent` and its 600 ms timeout are gone. They kept a returning relay from starting detours, which the node's
`Rejoining` state now does.

## Wrong guesses

| Guess | What happened | Fix |
| --- | --- | --- |
| The children of a returning relay cannot revert before its parent link is up, so it needs no detour until then | Another node's detour passed through the relay and fed it. Its child reverted, that detour ended, and the gap was 310 ms (1 of 60 schedules) | The lockout ends as soon as the relay has had any feed |

The first run of 4,000 of the wider schedules then failed 12, and 4,000 of the older ones none. All but one had 55 ms links.

| Guess | What happened | Fix |
| --- | --- | --- |
| A relay that stalls looks the same to all its neighbours | Stalls of 97 to 102 ms took down its parent's link and left a child's up. The child trusted a relay that had no feed, for up to 448 ms (4 schedules) | A relay signals a degrade while its own stall has cost it a link |
| A parent without a backlog is as early as its path allows | The backlog was one hop further up, so reverting was a gap of 302 to 736 ms (3) | The confirmation comes from the source, hop by hop |
| It does no harm to ask every parent for a hole | The detour resent a round trip of packets that were already in flight, and the returning parent replayed what the detour was about to deliver. On a full link, during a burst, nothing drains that | Ask a parent only for what it has passed, and leave a long hole to the detour that is filling it |
| A relay whose children are ahead can simply extend its log to their position | Its other children saw holes for packets that had not even arrived. Their requests and the duplicate repairs sustained each other (1) | The relay only forwards the position. A hole appears only where a parent really had a backlog |
| A hole's first request went to a live parent | It went to one that had just died, and the retry waited a round trip (the same schedule) | A new subscription repeats the open requests |
| A silent link is the peer's fault | A relay that read too slowly timed out its own parent and claimed that failure's capacity (1). Another subscribed from a position 2.4 s old, and the replay took three quarters of a link from its children (2) | A backlogged node blames itself, and a saturated one has no position |
| The degrade comes before three attempts can fail | One schedule had 318 ms in the half second before it | Until a link is degraded, a small hole is requested every 40 ms at most |
