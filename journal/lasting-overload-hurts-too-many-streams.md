# A lasting overload hurts more streams than it must (partly open)

**Found by** the simulation. A source with two thirds of its CPU time kept the promises of 0 of 20 streams. Of 64 schedules with 1.25 times
the load that a host can carry, 13 failed, and 10 of those hurt the highest priority.

| Cause | Fix | Test |
| --- | --- | --- |
| A source drained its sockets, so it had no lag, but its iterations outlasted the credit of its links | A link's lateness above 50 ms counts toward deferral while the node's iterations are long | `TestAGatewayWithTwoThirdsOfItsCPUTime` |
| The pacer of an output kept 8 ms of credit, so with iterations above 16 ms every output fell up to 1 s behind | A loop that is late twice in a row gets more credit | `TestASlowEventLoopReleasesAtTheStreamsRate`, seed 7 |
| Detours that had yielded sent their backlog at the link's speed, and overloaded the next relay | A node with any recovering link limits the catch-up on all its links | Seed 16 in `TestPrioritySeedsThatFoundDefects` |

**Open.** The source now keeps 8 streams, where 12 would fit. 9 of the 64 schedules fail, and 6 hurt the highest priority. In seed 45, the host
loses two thirds of its CPU time at once. The lag reaches 200 ms before anything is deferred, and the controller then defers nearly every stream
for longer than 300 ms. `TestPrioritiesAfterASuddenLossOfMostCPUTime` marks that.

**What did not help.** Half the gain (17 failures), a limit on the proportional term (13), counting every long iteration as lag (15), and a deeper shaper (12).
