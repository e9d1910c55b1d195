# A drained gateway handed the outputs back too early

- **Found by** a tester of delivery, with gaps of 460 to 890 ms when the former holder returned.
- **Cause.** A gateway was ready if it lacked no message, however late it was with them.
- **Fix.** The comparison with the holder's progress in `site-progress.md`. It now also applies in the step in which a former holder learns that it has lost the lease. No test shows that step.
- **Test.** `TestDrainedGatewayKeepsTheLeaseUntilTheFormerHolderReceivesAgain`, which has a gap of 555 ms without the comparison.
