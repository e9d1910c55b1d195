# A delay of an SRT input's first packet raised its latency

A tester of the connectors paused the source gateway for 2 s while an encoder began to send. The latency stayed 2 s higher, and the last 500 ms were
discarded when the encoder disconnected.

gosrt takes the peer's clock from the time at which it handles the first packet. The first fix keeps a closed connection while the library
still holds packets, for up to 10 s more. The belief that the delay then lasts and loses nothing was wrong: with srt-live-transmit, gosrt's drift tracer
removed it after about 20 s and released 2 s at once, of which the policer dropped 153 messages.

The proxy now measures the delay against the caller's handshake and the peer's keepalives. Ahead of a delayed first packet it gives gosrt one with the current
timestamp and an old sequence number.
Test: `TestDelayOfTheFirstPacketLosesNothingAndDoesNotLast`.

A calling input was at first corrected only if a keepalive came first, and a tester showed that often none does. The belief that a listener stamps
its handshake with another clock held only for the induction. The proxy now takes the listener's conclusion too, unless its timestamp exceeds the age of the dial.
Test: `TestDelayOfACallingInputsFirstPacketDoesNotLast`.
