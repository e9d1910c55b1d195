# Standby feeds and a guaranteed latency

## Problem

The gap was the detection time plus the detour's round trip, which reaches 47 ms on Palomar. Leased capacity costs the same when
idle, so the far part of a detour can flow at all times.

## Who chooses the feeds

| Option | Why not, or why |
| --- | --- |
| The manager keeps a ledger of feeds, and stores those that fit with each plan | Not built. Every create and delete would have to evict or add other streams' feeds, as log entries and table changes |
| A feed is a function of the plan, and each link serves feeds in order of the round trip that they hide | Built. Nothing is stored, so old plans get feeds too. A link that is short of capacity carries some feeds whole, where a fair share would carry none usefully |

With 12 ms left to pull, feeds add 48% to the traffic of Palomar's peak, and 91% on the small network.

## Wrong guesses

| Guess | What happened | Fix |
| --- | --- | --- |
| Nobody reads a feed, so nobody needs to verify it | A feed that is faster than the primary wins each race. An altered copy then displaced the good one, healthy links were blamed and went down, and one gap was 1.1 s | A relay verifies a standby copy that it uses, and reports a bad one at once |
| Verifying one packet in eight moves the blame far enough up | The first relay of a feed gets the stream from its primary parent, and no child ever asked it for a repair | The report above. The sampling was then unnecessary |

## The guaranteed latency

The bound is the path, 24 ms to suspect, the detour's round trip, one packet and a burst of 20 ms, with 1 ms for each hop.
With the 100 ms after which a link is down, nyc-1 to lax-1 would need over 220 ms. That is a promise for hosts that stall, which P3 already makes.

From nyc-1 to lax-1 the best shared plan found takes 123.7 ms through a failure, so 150 ms just fits. The goal of 100 ms is out of reach
for shared protection: that network has no plan whose detours take under 26 ms one way. A hitless plan takes 37.4 ms.
Palomar's peak is admitted whole at 200 ms with no hitless stream, and at 130 ms with four.
