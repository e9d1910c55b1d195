# Replacing an SRT output lost the latency that its decoder had chosen

- **Found by** a tester of the connectors: 2.3 to 2.8 s with a decoder's latency of 3 s.
- **Cause.** The closed output keeps its peer for the negotiated latency. Its successor kept messages only for 2 s plus the URL's.
- **Fix.** A closing output extends its successor's wait to 2 s plus the negotiated latency.
- **Test.** `TestReplacingOutputWaitsUntilItsPredecessorHasLeftTheSRTDecoder`.
