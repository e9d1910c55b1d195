# A takeover by a lagging input paused the output for its skew

- **Found by** a tester of the connectors. With a skew of 450 ms, the source gateway's failure paused the output for 448 ms, although the latency had room for that skew.
- **Cause.** The backup source dated each packet by its own input's arrival. The timestamps jumped by the skew, and the playout reproduced the jump.
- **Fix.** It backdates its packets by the time from the source's last claim to its own first new packet. That offset falls by 2% of the elapsed time, so that a latency below the skew is not late for good.
- **Limit.** Measured from the leading encoder, the latency still rises by the skew, over 50 times that skew. If the leading encoder fails, and not its gateway, the output still pauses for the skew.
- **Test.** `TestTakeoverByALaggingInputDoesNotPauseForItsSkew`: the gap fell from 452 to 55 ms.
