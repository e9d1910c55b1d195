# A URL that moved from one gateway's key to the other's lost one latency

What this entry leaves open has since been fixed: see [one owner for each output](output-ownership.md).

- **Found by** reading the code of [deferred moves](output-key-change.md).
- **Cause.** The URL is a new output at the second gateway, which gets no earlier message. The first discarded its buffer at once.
- **Fix.** The first gateway keeps the URL until the first message with the mark of the new output's start, which its table now has. If the second gateway gets its table later than that message,
  it names its first one in response to the query of [key-change-during-gateway-fault.md](key-change-during-gateway-fault.md). A first gateway that is late stops when the second may begin.
- **Tried.** The query alone, with a timeout. 79 of 300 schedules repeated messages: without a latency, with the pair's link cut, or with a gateway that was paused or late.
- **Tests.** `TestOutputMovesBetweenTheKeysOfTwoGateways`, `TestGatewayKeepsAURLOnlyForAMoveToItsPartner` and `TestCombinedSchedulesWithOutputTransfers`.
- **Still open.** If a gateway gets the update more than one latency after the source, the delay is lost or repeats. With `latency_ms` 0 that was up to 30 ms in the simulation, whose schedules therefore have a latency.
  Tests: `TestOutputMovesToAGatewayWhoseTableIsLaterThanTheLatency`, and transfer seed 146 in `TestOutputSeedsWithAnOpenDefect`.
- **A reversal, fixed.** A tester of this fix moved the URL back within the latency, and lost up to one latency. The URL then has a new start at the first gateway, which excluded its buffer.
  A gateway that has not yet stopped now ignores that start, and its response to the query stops the partner. Test: `TestOutputMovesBackDuringAMoveToThePartner`.
- **Also open.** A move on to the site's key within the latency still loses that much, as a counted discontinuity. Test: `TestOutputMovesOnToTheSiteDuringAMoveToThePartner`.
  That count also fired when the second update removed the URL, which another tester found (`TestRemovalOfAURLDuringItsMoveIsNoDiscontinuity`). If it replaces the URL, the loss is still uncounted.
  With SRT, a move back just after the second gateway has started lost about one latency on real processes, because the decoder returned to the first gateway. That is uncounted, and open (`TestSRTOutputMovesBackBeforeItsDecoderHasFollowed`).
  A discontinuity at the second gateway for the backlog that it discards did not show in the site's status, so it was undone.
