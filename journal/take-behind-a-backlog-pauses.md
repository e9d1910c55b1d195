# A take paused a pair's output while the taker had a backlog

- **Found by** the outside checker of histories, as pauses at takes. A saved run of seed 8326 showed the mechanism, in a pause of 290 ms.
- **Cause.** A take cut when its first message left the playout buffer. The outputs of a site with two gateways share a further queue, which waits for an earlier booking at any of them and then
  has that much backlog. The taken output was silent until the message had passed that queue: 1.5 s behind a booking with that latency. The timer for a silent taker also cut ahead of the backlog.
- **Fix.** The take cuts when its first message can leave that queue, and the timer waits while the taker stores messages.
- **Wrong guess.** The faults that the reports listed beside the pauses. 1,500 simulated takes from a source pair, with a gateway paused, killed or cut off, or the pair's link cut, had no pause.
- **Test.** `TestTakeBehindAHandoverDoesNotPause`.
