# Starting or ending a merge on air lost or repeated its skew

- **Found by** a tester of the connectors, with two flows 100 ms apart. Neither update counted a discontinuity.
- **Cause.** A new merger started at the first packet of either input. An ended one was dropped, with its waiting packets and its knowledge of what the leading backup input had published.
- **Fix.** The source notes the last RTP packet that it publishes, and a new merger resumes after it. An ended merger runs on for 500 ms with the remaining input.
  Flushing it at once would skip the holes that the lagging input is about to fill.
- **Cost.** A source parses the RTP header of each message once more. Not measured.
- **Test.** `TestMergeStartsAndEndsOnAir`.
