# The displaced stream returned between two takers

- **Found by** a tester of the outputs. Two takers were booked back to back, with `latency_ms` 0 and 1000. On a loaded machine, in about 1 handover of 10, the displaced stream was on air for 1 s between them.
- **Cause.** The source's end signal can arrive before the receiving gateway's clock reaches the booked end. A taker that had played out then gave the output back at once, as it must after a deletion that the gateway has not heard of.
  The second taker found no take to follow, and waited for its own first message.
- **Fix.** Within the maximum clock error of its booked end, a taker keeps the output if another take is booked to start then. That take becomes due when it is configured, because the first may be over before its first step.
- **Tests.** `TestDisplacedStreamDoesNotReturnBetweenTakers`. `TestEndSignalReturnsTheOutputUnlessATakeFollowsAtOnce` covers the cases that must still return.
- **Wrong first attempt.** The second take also became due at once behind a taker that was itself displaced, which paused the output for its latency (`TestTakeBehindADisplacedTakerDoesNotPause`).
