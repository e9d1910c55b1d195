# An added output paused its site's other outputs

- **Found by** a tester's random history. A running stream got the address of a booking that was still playing out, and its unchanged output at that pair paused for 1.1 s.
- **Cause.** A site's outputs share one claimed progress, so they all waited for an earlier booking.
- **Fix.** An output that was added after another which is on air waits in its own backlog.
- **Cost.** The partner has no copy of that backlog. If the lease moves during that wait, the new output loses it, which is counted.
- **Test.** `TestAddedOutputThatWaitsDoesNotPauseTheOthers`.

That fix compared the starts of the two intervals, and so missed an output that replaces another and continues its interval. Reading the code showed this, and the
other output paused for 1.5 s in `TestReplacingOutputThatWaitsDoesNotPauseTheOthers`. Any output that joins a playing stream now waits in its own backlog.
