# An SRT input aired what it had received before a start

- **Found by** a tester of the connectors.
- **Symptom.** With a latency of 2 s, an output got the last 1.9 s from before a booking's start, and from before a `resume`.
- **Cause.** An SRT message's arrival is when the library passes it on. The end of a stream allowed for that, and the start and the marks did not.
- **Fix.** Both now use the arrival less the latency. A booking that takes over the input still gets what its predecessor could not deliver.
- **Side effect, fixed.** A booked take then looked silent for that latency, and cut 712 ms too early in virtual time. The source now sends a signal in place of those messages, which defers the cut.
- **Regression, fixed.** The source kept only its latest start. A tester showed that a second one within the latency, at any site, made the first output skip up to that latency. It now keeps the earlier starts.
- **Open.** A receiver waits for a mark for 6 s plus twice `burst_ms`. What an SRT latency has above that still airs after a `resume` (`TestResumedReceiverOmitsTheSuspensionBehindAVeryLongLatency`, marked as expected to fail).
- **Cost.** A booking, a `resume`, an added output and a take begin one SRT latency later. During an upgrade, a receiving gateway of an earlier release ignores the signal,
  so a booked take pauses its output for the latency less 300 ms, as a tester measured. Upgrading the receiving gateways first avoids that.
  That stays open (`TestBookedTakeWaitsForItsInputAtAGatewayOfAnEarlierRelease`, marked as expected to fail). Such a gateway cuts at a fixed time after the start, whatever the source sends,
  so only the earlier content could fill the pause. Withholding it only from cluster version 3 was rejected: every booking with an SRT input would air it until `raise-version`.
- **Tests.** `TestBookingOmitsWhatItsInputReceivedBeforeTheStart`, `TestResumedReceiverOmitsWhatTheInputReceivedDuringItsSuspension`, `TestBookedTakeWaitsForTheLatencyOfItsInput`.
