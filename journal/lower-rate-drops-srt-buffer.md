# A lower rate dropped what an SRT input still held

- **Found by** a tester of the connectors, who lowered the encoder's rate and then `rate_mbps`, as the manual says.
- **Symptom.** The policer dropped messages that the encoder had sent before the request.
- **Cause.** SRT passes a message on one latency after its arrival, and the policer had the new limits by then.
- **Fix.** A lower rate or burst applies to an SRT input one latency later, also at a handover between bookings. The source's shaper spreads that remainder like a burst.
- **Test.** `TestLowerRateAppliesBehindWhatTheInputBuffers`, `TestHandoverToALowerRateKeepsWhatTheInputBuffers`.
