# `receive` waited for ever if the sender finished while its gateway restarted

A tester of the connectors found it. The end of a transmission is one record of the stream, and a restarted gateway starts behind it.

While only silence follows a discontinuity, the client now asks the managers every 3 s whether the sender has finished. So a receiver that
waits for a second transmission also ends, with status 1, if its only gateway restarts.

Repeating the end in the stream was rejected: a site that is cut off from an idle stream would report the repetitions as lost.
Test: `TestEndWithinADiscontinuityIsReportedOnce`.
