# A gateway was safe to power off although its partner could not replace it

A tester of the core promises found three cases. Each lost messages or a booking.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| Both gateways were drained, and both were safe | Only a partner that was down counted as absent | A partner in a concurrent drain blocks the stream | `TestDrainedPartnerBlocksAGatewayDrain` |
| Each had its own outputs, and the partner had just restarted | Only a lease showed a full buffer, and such outputs have none | Gateways report the streams that they have not begun to play. A process's first report has measurements, which replace those of its predecessor | `TestGatewayDrainWaitsUntilThePartnerSendsItsOwnOutputs` |
| A window covered tomorrow's booking, and did not list it | The check took the streams in the tables, whatever their times | It takes the streams that overlap the drain | `TestGatewayWindowListsTheBookingsThatItOverlaps` |

A drain without an end still ignores dormant bookings, or a booking next month would forbid every restart.
A partner of an earlier release does not report its buffer, so the drain waits only until that partner gets the stream.

A tester of that fix found two more ways to lose one latency.

- The partner's output had just been added, so it withheld its whole buffer. A stream now counts as buffering until each output of the gateway
  has started (`TestAddedOutputGetsNoEarlierMessage`). The partner's measurements must also list its outputs, because they can be older than the update.
- One output of the drained gateway could not open. Its state `failed` was taken to mean that nothing is sent. The drain now reads the rate and each output.

`TestGatewayDrainWaitsUntilThePartnerSendsItsOwnOutputs` has both.

A tester of the operator's tools found that the partner's output also counted if its UDP port was closed, or if no decoder was connected to its SRT listener.
Only an output that could not open had counted as failed. The partner must now reach as many decoders as the drained gateway, or one with each of its outputs.
Requiring every output would let a spare listener block the drain (`TestGatewayDrainNeedsAPartnerWhoseDecodersGetTheStream`).
