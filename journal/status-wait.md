# `status --wait` hung, or returned too early

A tester of the operator's tools found four faults of the command on which the rolling restart depends.

| Symptom | Cause | Fix |
| --- | --- | --- |
| It never returned after a higher `delay_ms` | A failover that is too slow counted as recoverable if any other path existed | Not once the planner has found no timely plan |
| The upgrade stopped at a stream from a pair with 120 ms access links | The same. The planner also refused every move of that stream, which `79b422b` had admitted | A pair that is already late may move off a relay, and back to full protection |
| It exited with 0 while two of five managers were dead | It asked only the managers in `cluster.json` | It checks every member's state |
| It exited with 0 just after a relay had stopped | The status was built from earlier reports | The status has the age of its oldest report, and the command waits for later ones |

**Cost.** `status --wait` takes up to a second on a healthy cluster.

**Tests.** `TestRollingRestartCompletesWithADistantSendingPair`, `TestHigherDelayIsReplannedOrReported`, `TestClusterIsNotHealthyAfterAProcessHasStopped`.
