# A move or a take that coincides with a drain or a gateway's fault

**Open.** The simulation found these in output seeds 501 to 2000, and in 4,000 combined seeds. All also fail at `30b9e61`. No fix has been tried.

| Output seeds | Trigger | Symptom | Cause, from reading |
| --- | --- | --- | --- |
| 1012, 1034 | A gateway is drained within 50 ms of the move of its URL to the site's key | 2 s are lost | It changes the key and hands the lease over before its partner has the update. The partner then waits for it to take the lease |
| 1762, 987 | The same, with a move in the other direction | A gap of 1.1 s | Each gateway acts on another holder |
| 600 | The URL's gateway is already drained | 40 ms are lost | It never gets the lease, so both change the key at their own timeout |
| 593, 1342, 1249 | The URL's gateway cannot send or is paused, or the pair's link is cut | Up to 2 s repeat, or one message is lost | The queries on the pair's link do not arrive |
| 1751, 1711, 612 | A take starts or ends while a gateway fails | A gap of 0.5 to 1.2 s | Unknown |

| Combined seed | Symptom |
| --- | --- |
| 40143 | A gap of 338 ms at a take |
| 41881 | A message is 114 ms later than the oracle allows |
| 31751 | A victim returns before its displacer is deleted, because an update has removed the receiver at which they conflict. That is correct, and the schedule does not expect it |

**Test.** `TestOutputSeedsWithAnOpenDefect` marks 1012, 1762 and 1751.
