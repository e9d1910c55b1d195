# A booking's end margin omitted the latency of its SRT input

- **Found by** a reading of the fix of [the deletion's timeout](deletion-cuts-srt-latency.md).
- **Symptom.** With a latency of 10 s, a second booking of the same capacity was admitted for a time at which the first one still sends.
- **Cause.** The input passes on its last message one latency after the end, and the margin counted only the burst.
- **Fix.** The margin includes what the URL's latency has above 2 s. Adding all of it, or the 10 s that an encoder may ask for, would have refused ordinary bookings that are 7 s apart.
- **Regression.** A tester of the fix upgraded with two such bookings back to back, and each update of them was refused. Every update recomputed the period,
  and the handover key contained the new margin. An update that affects no time now keeps the stored period, and the key is that of the earlier releases.
- **Limit.** A booking of an earlier release keeps its shorter margin until its times, burst or input change.
- **Tests.** `TestEndMarginCoversTheLatencyOfAnSRTInput`, `TestBookingWithTheMarginOfAnEarlierReleaseCanBeChanged`.
