# A stream whose outputs were taken had errored time

- **Found by** the outside checker of histories. One gateway of a pair was cut off, and the totals of a displaced stream gained seconds on air and errored ones, with no errored incident.
- **Cause.** A gateway records `no-output` only while it gets the stream. During its fault it counted as impaired, which outranks its partner's `no-output`.
- **Fix.** In a report, the lack of outputs continues through a gateway's own fault while its partner has none either.
- **Test.** `TestFaultOfOneGatewayIsNoErrorWhileTheOutputsAreTaken`.
