# A drained gateway was safe to power off while its SRT decoder still played

- **Found by** a tester of the connectors. With `latency` 2000, a restart after `drain --wait` lost 1.1 to 1.8 s, with no discontinuity.
- **Cause.** A closed output keeps its decoder for the latency, because libsrt discards its buffer at a shutdown. The drain waited only for the lease, and the gateway's exit ends the connection.
- **Fix.** A drained gateway lists the stream among its leases until the decoder has played its last message.
- **Cost.** Such a drain takes the SRT latency and 300 ms longer.
- **Test.** `TestDrainedGatewayReportsItsLeaseUntilTheSRTDecoderHasPlayed`.
