# Three wrong verdicts on pairs

Testers compared the reports with what their decoders got.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The gateway with a pair's only output died. There was no critical alarm, and "the site's other gateway delivered" | The partner's `no-output` outranked the outage | A gateway without URLs decides only while it delivers to a native receiver | `TestPartnerWithoutOutputsDoesNotMakeUpForAnOutage` |
| Removing the backup source in use reported a healthy gateway as down | A receiver takes the new epoch for a restart | The report calls it a switch if no source gateway stopped and one closed its input | `TestRemovalOfTheInputInUseIsASwitch` |
| A standby that stalled in a stream's first second was reported as loss | The partner was not yet on air, because its buffer was filling | Nothing is due before the partner's first message | `TestOutageBeforeTheFirstMessageIsDueIsAFailover` |

Ranking every outage above `no-output` was simpler, but a rolling restart would then raise a critical alarm for each displaced or unused stream.

The fix for a removed backup source was [incomplete](removed-backup-reported-as-down.md).
