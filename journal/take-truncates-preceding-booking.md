# A taker cut off the booking before it

- **Found by** a tester of changes on air. A booking that took its output from a later one discarded the last 1.7 s of its predecessor, which was not in `taken_from`.
- **Cause.** The gateway let a higher rank skip the playout of an earlier booking. A rank only orders concurrent streams. That rule had been added for combined seed 865.
- **Fix.** A taker waits for an earlier booking, unless another take has already displaced that one's tail.
- **First attempt.** With only that change, seed 865 failed again: the taker's backlog outlasted its end, and the displaced stream lost 0.8 s that it had ingested afterwards. Those messages now wait for the backlog.
- **Cost.** Behind a booking with a higher latency, a booked take is late by the difference, and catches up at twice its rate.
- **Test.** `TestTakerWaitsForTheBookingBeforeIt`, and combined seed 865.
