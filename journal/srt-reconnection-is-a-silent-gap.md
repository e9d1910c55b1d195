# An SRT encoder's reconnection was a silent gap

A tester of the connectors cut an encoder off for 7 s. Receivers got no discontinuity.

Loss was detected by sequence numbers, which start anew in each connection. The first message of a connection now follows an `input-loss`, unless the
previous peer ended its connection itself and all of its packets were read. The number of lost messages is unknown, so no drop count rises.
Test: `TestOnlyABrokenConnectionIsALoss`.

Another tester killed the encoder of a calling input. Its closed port counted as an orderly end, and now only a shutdown does (`TestClosedPortOfACalledEncoderIsALoss`).

A listener accepts the restarted encoder only when the previous connection's messages have left. With `latency=2000` that gap was 2.3 s, reported as an `input-loss`.
