# `receive` exited with 0 and a truncated file

Testers of the connectors found four ways, and one more to hide a discontinuity that had been reported.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| A reconnection fails | Its error wrapped the `io.EOF` of a handshake | It is `io.ErrUnexpectedEOF` | `TestFailedReconnectionIsNotTheEndOfATransmission` |
| The sender finishes during a suspension | Only the resumption was a discontinuity | The first withheld message is | `TestWithheldMessagesAreADiscontinuityAtOnce` |
| A start in mid-stream | 5 s of silence counted as the end of a transmission | Signals in the stream mark its start and its end | `TestJoinDependsOnTheTransmissionAndNotOnTime` |
| Ctrl-C on a pipeline into `send` | The end of the input overtook Go's signal handler | `send` has no handler, so the kernel ends it | `TestInterruptedPipelineAbortsTheTransmission` |
| SIGTERM after a discontinuity | The signal's path returned no error | It returns the discontinuity | `TestInterruptedPipelineAbortsTheTransmission` |

Older gateways ignore the new start signal. Behind an older source, a gateway that has joined an idle stream reports one needless `join`.
An interrupted `send` now ends by its signal, where it had the status 1.

A tester of these fixes found two more faults. At a pair, a gap was reported only with the next record (`TestPairReportsAGapThatNoRecordFollowsOnce`).
And the kernel discards a signal without a handler for a container's first process, so there `send` keeps its handler.

Another tester started `receive` during a pause, after the gateway had resumed from its checkpoint without a join. An output that opens beyond a stream's
first packet now counts as in mid-transmission (`TestOutboxThatOpensInMidStreamReportsAJoin`).

A source site that became a receiver counted its packets from zero, so it reported no join. It now starts at the number of packets that the gateway
has published (`TestSourceSiteThatBecomesAReceiverStartsInMidStream`).
