# Replacing an SRT input discarded the messages within its latency

A reading of the [SRT notes](gateway-srt.md) found it. SRT had acknowledged those messages. They were counted, and receivers got an `input-loss`.

A stream had one input, which closed at the change. Keeping it open for its latency, as at the end of a stream, fails when the new URL has the same port,
and SRT would go on acknowledging. Now the proxy disconnects the encoder and frees the port, while the library's connection stays to release its packets.
The next input opens at once and is read afterwards. The two overlap in time, so each is policed by its own arrivals.

A held gateway and a standby input still discard, and so does a second change or the stream's end within the latency.
Tests: `TestReplacedInputDeliversWhatItBuffers`, `TestReplacedInputThatMustCloseCountsWhatItBuffers`, `TestStoppedInputFreesItsAddressAndDeliversWhatItBuffers`.

With srt-live-transmit and a new URL on the same port, the first fix left a silent gap of 42 ms while the encoder reconnected. That is again an `input-loss`
(`TestSenderThatMustReconnectToItsReplacedInputIsALoss`).

A tester of the connectors found two regressions of these fixes.

The reconnection was not reported if the new URL spelled the host differently. Only the ports are compared now (`TestSenderThatMustReconnectToAWildcardAddressIsALoss`).

The next input's messages waited in its socket, which a long latency overflowed. They then all got one ingest time, so outputs sent them as one burst.
They are now read into a queue, and leave it at half their spacing until they have caught up (`TestBacklogBehindAReplacedInputLeavesAtCatchUpSpeed`).
A second change or the stream's end passes on the rest of that queue at once.
