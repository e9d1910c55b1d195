# The forwarding engine

Decisions made while writing the engine, and what the simulation then showed. Detection and the gap
have their own entry, `failure-detection.md`.

## One stream packet in each datagram

GSO needs equal-sized datagrams, and packets of different streams differ in size. Options:

1. Treat the link as a byte stream of frames cut into full datagrams. GSO is then perfect and the
   packet size is independent of the link's MTU. But one lost datagram damages two packets, so 2% loss
   becomes about 4%, and reordering needs reassembly. Not built.
2. One packet in each datagram, and a packer that does not split a message that fits. An encoder's
   1,316-byte messages then give equal datagrams across all streams. Chosen. The price is that a
   stream's MTU is fixed at admission.

Markers are short and end a GSO run. By arithmetic, four a second for 120 streams would about double
the send calls of an access link, so a busy stream sends one a second and an idle one five.

## Where a new subscriber starts

First idea: a new receiver starts at sequence zero, so that nothing sent after admission is lost. A
restarted gateway cannot tell itself from a new receiver, and would replay three seconds to a decoder
that has already seen them. So every subscriber without a position starts at the live edge, and a
stream is `active` only after a marker has reached each receiver. That also gives one rule for new
streams, added receivers and new generations.

## Epochs

"Never return to an epoch that was left" with a list of retired epochs can wedge a node for good: it
adopts the new epoch from one upstream, then sees the old one in another upstream's backlog, and
retires the new one. Epochs are random, so they have no order. The rule is now: switch when one
upstream delivered the current epoch and then another, or when the current epoch has been silent for
400 ms. A dead epoch sends no markers, so it cannot come back, and a wrong switch heals itself.

## A standing queue on a saturated link

A pacer at exactly the link's capacity never drains the 10 ms burst that it allowed, so one greedy
stream would add 10 ms to every other. Idle capacity is therefore lent only up to 98% load. Guarantees
can still use 100%.

## What the simulation found

The first 100 random schedules had 2 failures, and 500 had 4 more after the first fix. None lost a
packet. All broke "no detour draws capacity that was not reserved for that failure".

| Finding | Fix |
| --- | --- |
| A detour that protects only a link (its parent relay is unavoidable) was reserved only under the link's failure. The node cannot tell, so the relay's failure activates it too, and it carries data when the relay returns. | Reserve it under both failures. |
| A resumed relay's links come up one by one. It had a dependent (it was the origin of such a detour) before its parent's link was up, and claimed the spare capacity of its parent's failure. Wrong guess: I had thought that marking reversion subscriptions as non-dependent covered every case. | For 1 s after its first link comes up, a node's detours run on idle capacity only. |

The first run of 10,000 schedules (76 s on 32 cores) then failed 23:

| Finding | Fix |
| --- | --- |
| A pause of 97 to 99 ms takes down some of a relay's links and not others, so it detoured around its parent while its children detoured around it. | A link that goes down just after the node's own stall counts as the node's failure, for up to 10 s or until it is up. This replaced the 1 s rule above. |
| After an outage, a relay on a hitless backup tree replayed all that it had missed. That tree then lagged for seconds, and the next failure gave gaps of 308 to 818 ms. | A relay that no receiver depends on rejoins at the live edge, and fetches what it missed only if a child asks. |
| "Repair goes ahead of the backlog" let a 430 ms replay for one child stall an up-to-date receiver behind the same link for 368 ms. | At most three resends between two new packets. That alone did not help (380 ms): the receiver had reverted while its primary path lagged by 160 ms and was falling behind. Reversion now needs a lag that is small and steady, and any subscription that waited for a link starts at the live edge. |
| A restarting relay looks like several link failures for a moment. The reconciler took a receiver for unreachable and made the stream active before a marker had reached it, so it lost its first packets. | In the reconciler: such a receiver is waited for. |

Two of those seeds, 3823 and 6094, failed again in two later runs, each time because a hitless backup
tree lagged for a new reason:

| Finding | Fix |
| --- | --- |
| After an outage a marker arrives before the first packet, so the relay below no longer saw the outage and fetched all of it. | Measure the outage by the log, not by the last frame. |
| With the [short relay logs](failure-detection.md#overload), a request for one old packet fetched everything since, and sent it to every child again. | Fetch only the requested range, and send it only to the children that asked. |
| A relay that had been starved for 2.5 s installed a new generation and subscribed from its old position. | After 300 ms without a feed, a relay subscribes at the live edge. |

A mistake in the tests: the first isolation topology was a diamond without a link between its two
relays. The planner rightly made every stream hitless there, so "isolation during a failover" passed
without one detour. The test that each check can fail exposed it, because "unreserved" never fired.
The diamond now has that link and the fixture asserts shared protection.
