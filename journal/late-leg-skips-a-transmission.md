# A Go receiver at a pair skipped a transmission without a discontinuity

- **Found by** a tester of the connectors. The second gateway became reachable between two transmissions, and the program began to read after that.
- **Cause.** A gateway reports no `join` between transmissions. Before the first record, both connections therefore looked complete, and the later one was chosen.
- **Fix.** A connection that has not been answered when `OpenReceiver` returns starts with a gap, like one that has been reopened.
- **Test.** `TestPairStartsWithTheLegThatAnsweredInTime`.
