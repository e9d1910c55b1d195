# A drained gateway handed its output to a new partner that had no messages

- **Found by** a tester of the operator's tools: `topology apply` added a partner, and `node drain` followed at once. One latency of the stream was lost, and the report showed no errored second.
- **Cause.** A gateway that was sending without a lease opened it with a progress of zero, until its next message was due. The new partner took that for a stream that had yet to start, and claimed to be ready.
  It did the same before it had any claim, and the holder accepted a rank that came with term 0.
- **Fix.** Such a holder starts its progress just ahead of its playout buffer. A holder with a progress ignores the rank of a partner that still claims term 0.
  Seeding the progress alone is not enough if the partner gets its table first and another stream keeps their session up.
- **Test.** `TestDrainedGatewayKeepsItsOutputUntilANewPartnerHasEveryMessage`. Its first version passed without the fix, because the partner got a packet, and with it a gap, before its first claim.
