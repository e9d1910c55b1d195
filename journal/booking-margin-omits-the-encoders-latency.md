# A booking's end margin omits an SRT latency that only the encoder asks for (open)

- **Found by** a review of [the fix for the URL's latency](booking-margin-omits-srt-latency.md).
- **Symptom.** An encoder may raise the latency to 10 s. The next booking of the same capacity is admitted 7 s after the end, when the first one may still send.
- **Why it stays.** The managers do not know that latency at admission. Reserving 10 s for every SRT input would refuse bookings that earlier releases admit.
- **Test.** `TestEndMarginCoversALatencyThatOnlyTheEncoderAsksFor`, marked as expected to fail.
