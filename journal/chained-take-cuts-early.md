# A take behind another booking cut too early

- **Found by** the combined schedules, once they drew chains of booked takes: 7 of 300 paused an output for 0.35 to 2.6 s.
- **Cause.** A take that waited for any earlier booking cut at once, so that the displaced stream would not return in between. It did so even if the earlier take had not cut yet, or if the earlier booking had displaced nothing.
- **Fix.** It never cuts ahead of the take before it, and cuts without a message only if that has displaced a stream.
- **Limit.** A second take with a higher latency pauses the output by the difference, like any such handover. The schedules do not draw that.
- **Test.** Seeds 117 and 175 in `TestOutputSeedsThatFoundDefects`.
