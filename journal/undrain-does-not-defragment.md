# A drain and its undrain left streams exposed on a nearly full backbone

A tester of the operator's tools ran the manual's rolling restart. One to three streams stayed exposed with no warning, and `undrain --wait` timed out.

- **Cause:** The streams that the drain had moved kept the capacity that the exposed one needed. The planner's refusal of its protected plan was discarded.
- **Fix:** That refusal defragments like any other. If that fails too, it becomes a warning on the stream.
- **Limit:** Defragmentation is a heuristic, and needs free capacity for each move. It may not find the arrangement from before the drain.
- **Test:** `TestUndrainMovesOtherStreamsForAnExposedOne`.
