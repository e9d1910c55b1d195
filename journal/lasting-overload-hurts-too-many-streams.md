# A lasting overload hurts more streams than it must (partly open)

**Found by** the simulation. A source with two thirds of its CPU time kept the promises of 0 of 20 streams. Of 64 schedules with 1.25 times
the load that a host can carry, 13 failed, and 10 of those hurt the highest priority.

| Cause | Fix | Test |
| --- | --- | --- |
| A source drained its sockets, so it had no lag, but its iterations outlasted the credit of its links | A link's lateness above 50 ms counts toward deferral while the node's iterations are long | `TestAGatewayWithTwoThirdsOfItsCPUTime` |
| The pacer of an output kept 8 ms of credit, so with iterations above 16 ms every output fell up to 1 s behind | A loop that is late twice in a row gets more credit | `TestASlowEventLoopReleasesAtTheStreamsRate`, seed 7 |
| Detours that had yielded sent their backlog at the link's speed, and overloaded the next relay | A node with any recovering link limits the catch-up on all its links | Seed 16 in `TestPrioritySeedsThatFoundDefects` |
| The idle neighbours of an overloaded node kept their short batches, which cost it and its host CPU time. In seed 45, nearly every stream was then deferred | A node with any recovering link uses the longest batch interval, 8 ms | `TestPrioritiesAfterASuddenLossOfMostCPUTime` |

The last fix took the failures among the first 128 schedules from 16 to 0.

**Open.** 5 of the first 320 schedules fail: 153, 160, 181, 228 and 274. `TestPrioritiesUnderAnOverloadThatHurtsTooManyStreams` marks 153, 181 and 228, each with a least number of kept streams. The idle links' padding lowered those of 153 and 181, which had kept 11 streams each and now keep 10 and 9.
The source keeps 8 streams, where 12 would fit. Its deferred share swings between 25% and 55%, and a stream that is deferred that often never catches up.

**What did not help.** Half the gain (17 failures), a limit on the proportional term (13), counting every long iteration as lag (15), and a deeper shaper (12).
Later, catch-up during a deferral and a limit on the integral term each added failures. With the age of a link's oldest unsent packet as its lag, the source kept
10 streams, but 17 of 128 schedules failed in place of 16.

## The outcome is chaotic

One added datagram a second on [idle links](idle-link-hides-an-mtu-fault.md) took seed 45 from 14 kept streams to 7, while the mean of 320 schedules stayed at 18.9. So one seed says little about a change.

Traces of five failing seeds show bursts of lag after the controllers have settled. In four, a burst follows when nodes two hops from the overload return to short batches and feeds, on the same host.
That is not the whole cause: long batches at those nodes too, without feeds, still failed seeds 45 and 228. None of these variants was kept:

| Variant, over 320 schedules | Failures | Mean of kept streams |
| --- | --- | --- |
| Without padding | 4 | 18.9 |
| With padding each second, as in the following rows | 8 | 18.9 |
| The neighbours of a node that defers streams yield all their feeds. On dedicated hosts that only slows failovers | 3 | 19.2 |
| A node's share leaves out the streams that its neighbours already defer | 6 | 18.7 |
| Both | 3 | 19.0 |
