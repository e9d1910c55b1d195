# An output behind a deleted taker's source port lost its start, uncounted

- **Found by** a tester of the fix that queues an output behind the ended stream with its `localport`. If that stream had taken its own output, the new one lost 2 s and showed `taken_by`.
- **Cause.** That fix made bindings with different destinations rivals, and the schedule compared their take ranks, which belong to different addresses.
- **Fix.** Ranks order only the bindings that name one address. Rivals by a source port wait in the order of their ends.
- **Test.** `TestOutputWaitsForTheSourcePortOfAnEndedStream`, with a rank on either side.
