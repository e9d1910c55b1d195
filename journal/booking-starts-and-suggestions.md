# Late starts, missing events and suggestions that were refused

The testers' random checkers found four small faults.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A booking on air was `scheduled` just after the managers returned | A new leader answered before its reconciler's first step | Its first command records the transitions, and reads wait for that | `TestNewLeaderAnswersOnlyAfterRecordingWhatHasStarted` |
| No `stream-started` event | An update or a restoration set the phase, or the booking had already ended | Each logs the event | `TestEveryBookingThatStartsHasAnEvent` |
| `nearest_start_at` was refused | The search ignored addresses | It skips the times at which another stream has one | `TestNearestStartAvoidsTheAddressesOfOtherBookings` |
| `preempt_priority` was refused | The suggestion searched with the highest priority, and the planner found no plan with fewer candidates | A pre-empting request also tries that search | Seed 9 of `TestRandomRequestsKeepEveryInvariant` |

The missing event was seen once, and its record is gone. The causes above come from reading, so that run may have had another.
