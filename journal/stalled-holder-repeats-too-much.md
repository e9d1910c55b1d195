# A holder that stalled and was cut off repeated more than 20 ms

- **Found by** runs of the pair faults on a busy host (55 ms), and recorded in `site-progress.md`.
- **Cause.** The bound was one of time without contact. After a stall, the backlog leaves at twice its speed or in one batch, so that time holds more of the stream.
- **Fix.** The holder stays within 20 ms of ingest time of what it had written before its last echoed heartbeat. On a slow heartbeat path the window is twice the time of a confirmation, so a backlog still drains.
- **Wrong guess.** Sizing the window by every path in use. A cut-off starts the relay paths, which widened it just when it mattered. It follows the path of the latest echo.
- **Test.** `TestHolderThatStallsAndIsCutOffRepeatsAtMost20Milliseconds`, which had up to 40 ms.
