# Three process tests failed now and then through their own fault

Ten parallel copies of the tests found them. The causes come from reading, and a reviewer who had not written the changes accepted each. No limit changed.

| Test | Cause | Change |
| --- | --- | --- |
| `TestFullBackbone` | After a stall, the sender caught up on more than `burst_ms`, and was policed | It catches up on at most 90% of that |
| `TestEachOutputProtocolSurvivesPairFaultsOnFullLinks` | The decoder's idle timeout equalled the keepalive interval | It is 1.2 s |
| `TestStandbyFaultsAreWarningsAndSwitchesAreRecorded` | It stopped the standby before that had sent | It waits for the standby's status |
