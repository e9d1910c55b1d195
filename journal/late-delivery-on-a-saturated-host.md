# Delivery is late on a host without spare CPU time

**Open.** CI found it: `TestDemoKeepsEveryPromise` had gaps of up to 666 ms and two false failovers while its two cores were 100% busy. Nothing was lost.

`demo` ran in ten copies at once, each on two cores of an otherwise idle 32-core machine, three times for each build.

| Build | Passed | Longest gap, ms | Cores of the nodes |
| --- | --- | --- | --- |
| `78c6add` | 30 of 30 | 60 to 121 | 0.93 to 1.10 |
| `b808cce` | 30 of 30 | 33 to 96 | 1.02 to 1.23 |

With the managers and the launcher, the busiest second takes 76% to 90% of two cores, so a slightly slower host has none to spare.

To tell the stall from the product, a real-time process took a share of both cores, in three runs each. That machine had other load too.

| Share taken | Longest gap at `78c6add`, s | At `f1e10dd` | Reliable messages lost |
| --- | --- | --- | --- |
| 15%, in slices of 15 ms | 0.4 to 1.1 | 0.2 to 1.6 | None |
| 30% | 1.7 to 3.0 | 1.6 to 2.2 | None |
| 45% | 9.9 to 13.0 | 2.3 to 6.8 | In three runs, and in two |

Both builds fail alike, so the deferral is not the cause. Its three to six times as many false suspicions were a wrong lead: the gaps did not follow them.
No change to the product was found that helps while the demand exceeds the CPU time, other than needing less of it.

The test keeps its workload and limits. Its marker tolerates late delivery and false failovers only if the report has `host_saturated` and no other violation.
A reviewer noted that an event loop which is 50 ms late sets that field, whatever the cause.

**The test can still fail.** At `50b25bc`, one run of CI on a saturated host lost 1,105 best-effort messages and no reliable one, which the marker does not tolerate.
In three alternating runs of each, `8b07595` and `30b9e61` took 1.06 to 1.43 and 1.10 to 1.38 cores as the host's speed varied, and lost nothing.
