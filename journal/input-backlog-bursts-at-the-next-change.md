# The backlog behind a replaced SRT input leaves as a burst at the next change (open)

- **Found by** a reading of [the fix that queues it](replaced-srt-input-discards-its-latency.md).
- **Symptom.** The input is changed again, or the stream is deleted, within twice the latency of a replaced SRT input. In virtual time, a backlog of 1 s then left an output within 13 ms. Nothing was lost.
- **Cause.** Both changes pass the whole backlog on at once, so its messages share one ingest time.
- **Not tried.** A backlog that outlasts its input. The stream's end, and the messages of a second replaced SRT input, would have to queue behind it.
- **Test.** `TestBacklogBehindAReplacedInputKeepsItsSpacingAtTheNextChange`, marked as expected to fail.
