# Four tests failed now and then through their own fault

Parallel copies of the tests found them. A reviewer who had not written the changes accepted each. No limit changed.

| Test | Cause | Change |
| --- | --- | --- |
| `TestFullBackbone` | After a stall, the sender caught up on more than `burst_ms`, and was policed | It keeps its own token bucket. Limiting its backlog was not enough, because a stall inside a write added one datagram |
| `TestConcurrentCreatesNeverOverbook` | Under the race detector, 24 refusals can exceed the planner's queue of 2 s | It repeats a request that got `overloaded` |
| `TestEachOutputProtocolSurvivesPairFaultsOnFullLinks` | The decoder's idle timeout equalled the keepalive interval | It is 1.2 s |
| `TestStandbyFaultsAreWarningsAndSwitchesAreRecorded` | It stopped the standby before that had sent | It waits for the standby's status |
