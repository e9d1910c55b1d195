# Victims stopped earlier than their displacers needed

A tester of the requests found three cases, and reading found a fourth:

- A booking was postponed by a day, and its victim still stopped at the old start.
- The earlier of two pre-empting bookings was deleted, and the victim still stopped at its start.
- An extension that also lowered the rate pre-empted for the old rate.
- An extension stopped its victim at once, hours before the conflict.

**Causes.** Restoration gave a victim either all its remaining time or nothing. An extension was planned with the old specification, because all
generations of a stream share one reserved period. A victim's stop was taken from the start of the requester's period.

**Fix.** If the whole period does not fit, restoration moves `preempt_at` to the first instant at which the victim's plan lacks capacity. A victim
on air also moves to a free plan, where it used to go off air first. An extension's victims stop at its first shortfall. If the old specification
does not fit until the new end, room is found for the new one, and the patch is committed in two parts: the end comes second.

**Cost.** Readers can see the first part of such a patch before the answer, and it raises the ETag twice. If the leader dies in between, the answer is
`outcome-unknown`. One command would need a period for each generation, which is a new stored format.

**Tests.** `TestVictimFollowsAPostponedBooking`, `TestVictimOfACancelledPreemptionYieldsOnlyToTheLaterOne`, `TestVictimOnAirMovesToAPathThatHasBecomeFree`,
`TestExtensionPreemptsOnlyForItsNewRate`, `TestExtensionStopsItsVictimOnlyAtTheConflict`.
