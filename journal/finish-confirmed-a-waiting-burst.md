# `send` exited with 0 while its last burst was at the source

A tester of the connectors restarted the source gateway after `send`, and lost the last 100 kB. Up to `burst_ms` still waited in the shaper.
The end now waits until the policer's bucket is full again, so `Finish` takes up to that much longer. Packets in flight or under repair, and the backlog of
messages below 48 bytes, still need the gateway. Test: `TestFinishWaitsUntilTheSenderIsNoLongerAheadOfItsRate`.
