# A gateway was safe to power off while it played out a deleted stream

A tester of the core promises deleted the stream that blocked a gateway's drain. The drain was safe at once, and powering off lost the stream's last latency.

- **Cause:** Only the drain of a relay or link listed the deleted streams.
- **Fix:** A deleted stream is moving while the gateway holds its lease, its only input or its only outputs.
- **Test:** `TestGatewayDrainWaitsForTheEndOfADeletedStream`.
