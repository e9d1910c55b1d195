# A report can give a site without an output one second on air (open)

Found by CI: `TestSiteThatIsOffAirIsNeverGreen` read a report about 2 s after the stream's start, and got `on_air_s` 1.

- **Frequency:** 1 of 64 runs each at `bd7f0b3` and `bd9909f`, and none of 157 further runs.
- **Cause:** Unknown. A total counts every second of the clock that a period touches, so any sliver that the `no-output` incident does not cover gives 1.
- **Wrong guess:** That an open span outlasts the latest sample. Both end at the same instant, and a later read showed no such second in 8 runs. I discarded that fix.
- **Test:** `TestSiteThatIsOffAirIsNeverGreen`. Its marker tolerates exactly one second, and only if that has not grown 3 s later.
