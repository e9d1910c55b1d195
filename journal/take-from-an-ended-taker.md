# A take had no effect on a taker that had just ended

- **Found by** the outside checker of histories, as 14 lost reliable messages while a paired gateway was down. The gateway had no part in it. The six messages of seed 8328, whose record was not kept, fit this.
- **Cause.** A take outranked the streams on air and the deleted ones that still drain, but not a booking between its end and its deletion. If that booking was a taker, its rank kept
  the output until it had played out. A stream with a lower latency lost the difference, although its take had been answered.
- **Fix.** A take also outranks an ended booking that has a higher rank. At an equal rank it waits for the playout, as before.
- **The same mistake elsewhere.** A new stream or output at that address was displaced too, and lost its start. It now gets the booking's rank, and so waits.
- **Test.** `TestTakeOutranksATakerThatHasJustEnded` and `TestNewOutputWaitsForATakerThatHasJustEnded`.
