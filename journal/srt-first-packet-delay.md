# A delay of an SRT input's first packet lasts for the whole connection

A tester of the connectors paused the source gateway for 2 s while an encoder began to send. The latency stayed 2 s higher, and the last 500 ms were
discarded when the encoder disconnected.

gosrt takes the peer's clock from the time at which it handles the first packet. The gateway now keeps a closed connection while the library
still holds packets, for up to 10 s more, so nothing is lost.

**Open:** the latency stays until the encoder reconnects. The library has no way to set that clock, and a disconnection would lose content.
Test: `TestDelayOfTheFirstPacketLosesNothingAndDoesNotLast`.
