# A removed site blocked every update of a stream

A tester added a receiver to a pre-empted stream and then removed that site from the topology. The restored stream refused every
update, a suspension included.

**Cause.** A topology change was checked against plans, and a pre-empted stream gets its new plan only when it returns. Each update
validates the whole specification, which still named the site.

**Fix.** A topology change is refused if it makes any specification invalid. That also covers an output of a removed gateway,
and a second gateway for a site that receives its own stream. In a state from an earlier release, the next update drops the missing sites.

**Test.** `TestTopologyKeepsTheReceiversOfAPreemptedStream`.
