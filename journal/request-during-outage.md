# A stream created during an outage was active without a path

A tester of the core created a stream while the two relays of its plan were down. It was `active` at once, and its receiver missed the first
1 to 1.5 s. An added receiver did too.

**Cause.** A base plan ignores what is down, and a request planned a bypass only for a stream that already had one. Confirmation skips a receiver
that the outage cuts off, and the reconciler added the bypass 1.5 s later.

**Fix.** A request also plans a bypass if the outage cuts its base plan off from a receiver that has another path. The stream is then active only
after a marker has crossed the bypass. If no bypass fits, the request is still admitted, with the warning that names the receivers that are cut off.

**Test.** `TestRequestDuringAnOutageReachesItsReceivers`.

## Active without a detour

The simulation found the rest of it in combined seed 9650: a gap of 1.3 s at the cut of a pair's link, 12 s after another link had failed.

**Cause.** The stream was 0.3 s old, and only its detour crossed the failed link. It was therefore exposed until the reconciler added a bypass.
I first looked for a fault of the pair's lease.

**Fix.** A request plans a bypass whenever its base plan uses what is down, as the reconciler would.

**Cost.** During an outage such a request runs the planner twice, and its bypass holds capacity 1.5 s earlier.

**Tests.** `TestRequestDuringAnOutageCoversASecondFailure`, and the seed in `TestCombinedSeedsThatFoundDefects`.
