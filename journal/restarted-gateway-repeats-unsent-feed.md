# A restarted gateway repeated the backlog of an unsent standby feed

**Found by** CI: `TestPromisesHoldWithBurstsSlowRelaysAndLostDisks` failed 3 of 10 times. A tester then showed it on real processes:
up to 2.6 s went to air twice after a kill of the site's gateway.

**Cause.** The cursor of a feed that is outranked, or that yields, stays where it stopped. A detour promotes that branch, and the child's
position then moves the cursor. A restarted gateway has no position, so it got the whole log if its backup link came up first.
The simulation allowed any repeat after a restart, and so hid it.

**Fix.** A subscription says when all its detours start at nodes without a position, and each relay passes that on. The parent then drops the
feed's backlog. The flag shares the byte `active`, which earlier releases compare with zero, so they keep their behaviour. The simulation
no longer excuses a repeat after a restart.

**Wrong guesses.** Skipping at every promotion would cost a normal failover a round trip of repairs. Moving the cursor alone was not enough:
a marker that had waited in the middle of the chain named the old position, and the gateway fetched 3 s as repairs.

**Test.** `TestRestartedGatewayRepeatsNothingFromAnUnsentFeed`.

**The same mistake elsewhere.** With the stricter check, wide schedule 1621 repeated one message: the restart took less time than the difference
between two paths. In its first 300 ms, a gateway now joins only at the newest packet of all the paths that flow without a failure. The seed is in `TestWideSeedsThatFoundDefects`.

**Cost.** If one of those paths is down or not sent, a killed gateway's outputs resume 300 ms after its start at the earliest.
