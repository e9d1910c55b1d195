# SIGHUP ends a node in its first 50 ms

**Open.** A tester of the operator's tools saw it. A Go program can handle a signal only once its packages are initialized, so an earlier
handler would shorten the time and not remove it. The node has not served anything by then. Test: `TestRelaySurvivesSIGHUPDuringItsStart`.
