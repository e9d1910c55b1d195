# A report could give a site without an output one second on air

Found by CI: `TestSiteThatIsOffAirIsNeverGreen` read a report about 2 s after the stream's start, and got `on_air_s` 1, in about one run of 64.
A total counts every second of the clock that a period touches, so any time that the `no-output` incident does not cover gives 1.

- **Cause:** A gateway samples its outputs ten times a second, and an incident starts at the previous sample. A receiver's first sample had no previous one.
  A site without an output has no playout buffer, so it was on air from its first message until that sample: 52 to 75 ms in the traces.
- **Reproduction:** Start the encoder before the stream. Three of four rounds of four streams then had the fault, against none of 48 streams with the encoder started afterwards.
- **Fix:** The first sample covers the time since the receiver's creation. The same gap existed after the last sample, at a suspension, a removal
  and a native sender's end. Every end of a span now extends the incident, which replaced the special case for a stream's final playout.
- **Wrong guesses:** That an open span outlasts the latest sample, and that a report can read a newer run than incident. 14,000 reads during uploads showed neither.
- **Tests:** `TestAbsenceOfOutputsIncludesTheMessagesBeforeTheFirstSample` and `TestAbsenceOfOutputsLastsUntilTheSpanStops`.
