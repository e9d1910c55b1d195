# The last latency of a stream without an output counted as on air

**Found by** the outside checker of histories: a report had 10 s of availability where 7 s were delivered. That run was not recorded. A recorded one had 5 s for 2 s, at a site whose output another stream had taken.

**Cause.** The gateway closes its span when the end signal arrives, with the time at which the last message will leave. It records no incident afterwards, so `no-output` ended one latency early.
The rest of the difference is no fault: `on_air_s` counts each second of the clock that a period touches.

**Fix.** An absence of outputs that lasts at the end signal is extended to the end of the span. On real processes with a latency of 3 s, `on_air_s` fell from 8 to 4 for 3.5 s of delivery.

**Test.** `TestAbsenceOfOutputsLastsThroughTheFinalPlayout`.
