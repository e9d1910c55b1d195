# `receive` waited for ever if the sender finished while its gateway restarted

A tester of the connectors found it. The end of a transmission is one record of the stream, and a restarted gateway starts behind it.

While only silence follows a discontinuity, the client now asks the managers every 3 s whether the sender has finished. At first a receiver that
waited for a second transmission took the first one's end for its own, as a tester showed. It now needs a sign of a later transmission (`TestReceiverTakesOnlyANewEndFromTheManagers`).

Repeating the end in the stream was rejected: a site that is cut off from an idle stream would report the repetitions as lost.
Test: `TestEndWithinADiscontinuityIsReportedOnce`.

`TestReceiverSucceedsExactlyWithTheWholeTransmission` runs `receive` and the Go client through random faults and changes. Its seed 45 killed the source gateway
after `Finish`, and the restarted gateway did not know of that. A receiver in mid-transmission now also ends if a native input waits for its first sender
(`TestReceiverEndsIfTheSourceRestartsWithAFinishedTransmission`). A reading found that a pair's client reported no gap, and so asked nobody, if a restarted gateway
had joined before the client reconnected (`TestPairReportsAGapThatOnlyOneRestartedGatewayHasAnnounced`).

Requiring a sign of a later transmission brought the hang back for a receiver that missed the whole of a second one, as a tester showed. A flag cannot tell two ends
apart, so the input's status got an id of the end, which the client compares with its value at `OpenReceiver` (`TestReceiverEndsIfItMissesAWholeSecondTransmission`).

The hang remained if the source gateway restarted before the receiver had any message, because nothing showed that there had been a transmission.
The source now sends each end to the leader in a report of its own, and confirms it to the sender only afterwards, or after 1 s. The leader keeps it across the
gateway's restart (`TestReceiversLearnOfAnEndThatTheSourceGatewayHasLost`). The end has a count, so a client that has returned one end recognizes a second.

A tester of that fix found that the client returned the managers' end also during a pause of a later transmission, and then verified the remainder as whole.
It now takes that end only while the input has no sender, and always compares the checksum of what follows it (`TestRemainderOfATransmissionIsNeverVerified`).
The same tester got status 0 with a later file, after the receiver had missed a whole one and the source had restarted: the client took any first end of a
new process for its own. The leader now continues the count across that restart (`TestCountOfEndsContinuesAcrossARestartOfTheSource`).

Rejected: a file at the source, which an empty disk loses; a log entry for each end, which makes `send` need a quorum; and ending every receiver that sees a restart of the source.

**Open:** the end is soft state, so it is lost if the source restarts and, before or afterwards, the leader changes or does not answer
(`TestReceiverEndsIfTheSourceAndTheLeaderHaveLostTheEnd`, marked as expected to fail).

`TestReceiversLearnOfAnEndThatTheSourceGatewayHasLost` has one manager, so that an election cannot trigger that bug. It waits for the leader to have the end only if the sender took the 1 s after which the source confirms without it.
