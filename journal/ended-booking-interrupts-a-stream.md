# A booking that had ended interrupted the stream at its new output

- **Found by** the outside checker of histories, in seed 8326, as a gap of 442 ms with only a manager dead. The manager had no part in it.
- **Symptom.** An update replaced an output of a booking 80 ms after its end, with the address of a stream on air. That decoder got the booking's last 400 ms, and the stream waited behind them. At a pair its other outputs paused too.
- **Cause.** The two streams were not concurrent, so the update was admitted. A replacing output continues the interval of the old one, and an ended stream precedes one on air. An earlier fix covered only an added output, whose interval is empty.
- **Fix.** An ended stream's new output is over at once if a stream that would have to follow it is already playing there. The rest of the booking then has no output at that site.
- **Test.** `TestEndedBookingDoesNotInterruptTheStreamAtItsNewOutput`.
