# Victims stopped earlier than their displacers needed

A tester of the requests found three cases, and reading found a fourth:

- A booking was postponed by a day, and its victim still stopped at the old start.
- The earlier of two pre-empting bookings was deleted, and the victim still stopped at its start.
- An extension that also lowered the rate pre-empted for the old rate.
- An extension stopped its victim at once, hours before the conflict.

**Causes.** Restoration gave a victim either all its remaining time or nothing. An extension was planned with the old specification, because all
generations of a stream share one reserved period. A victim's stop was taken from the start of the requester's period.

**Fix.** If the whole period does not fit, restoration moves `preempt_at` to the first instant at which the victim's plan lacks capacity. A victim
on air also moves to a free plan, where it used to go off air first. An extension's victims stop at its first shortfall. From cluster version 3, the generation
that comes with an extension limits the earlier ones to its rate after the old end. That is safe because a source gets the rate and the end together.

**Wrong attempt.** The first fix committed such a patch in two parts, with the end second. A tester showed that readers saw the half, and that a change of
leader made it permanent, because the retry's `If-Match` no longer held.

**A removed receiver.** A patch that extended and also removed a receiver still needed, and pre-empted for, that receiver's links, because the old plan
was reserved until the new end. Releasing them in the ledger alone would overbook if the managers died, since relays forward without a subscriber below.
So the tables that carry the new end also omit those paths from the old plan: `TestExtensionNeedsNoCapacityForARemovedReceiver`,
`TestExtensionThatConflictsElsewhereNeedsNoCapacityForARemovedReceiver`. If the stream must move first, the new plan needs room for the old rate and receivers until the old end.

**Tests.** `TestVictimFollowsAPostponedBooking`, `TestVictimOfACancelledPreemptionYieldsOnlyToTheLaterOne`, `TestVictimOnAirMovesToAPathThatHasBecomeFree`,
`TestExtensionPreemptsOnlyForItsNewRate`, `TestExtensionWithALowerRateIsOneCommand`, `TestExtensionStopsItsVictimOnlyAtTheConflict`.
