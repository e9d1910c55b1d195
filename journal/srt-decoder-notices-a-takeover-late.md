# A libsrt decoder loses 5 s when the holder of its output is killed (open)

- **Found by** a tester of the connectors, and confirmed with `srt-live-transmit` 1.5.1 as caller and as listener: 5.1 to 5.4 s were lost.
- **Cause.** A dead gateway sends no shutdown, so the decoder keeps that connection for its idle timeout. The new holder keeps messages for only 2 s plus the URL's latency.
  `peeridletimeo=1000` at the decoder changed nothing.
- **Reported** as a discontinuity and an `output-failed` incident, which begins when those 2 s have passed. A caller's `lost_count` was exact. A listener's omits those 2 s: 141 of 243.
- **Rejected.** Keeping the messages for 7 s. The picture would freeze just as long, and a live decoder would then get 5 s of old content at twice the rate.
- **Test.** `TestTakeoverAwaitsTheIdleTimeoutOfLibsrt`, marked as expected to fail.
