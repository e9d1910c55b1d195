# The bypass of a merge from two sites was never committed

Seed 44 of `TestRandomRequestsKeepEveryInvariant` found a bypass that `Apply` rejected for capacity. The same decision follows each time, so the stream gets neither a bypass nor a warning.

**Cause.** A partial bypass was checked by itself. That suffices for other streams, whose generations share capacity, but a contribution and
the stream add up on a link.

**Fix.** The check includes the stream's other generations, as it does for a complete plan, and also a base generation from the same command.
