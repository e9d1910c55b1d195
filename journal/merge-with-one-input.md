# A merge that is left with one input pauses or loses packets (open)

**Found by** the testers, as leads. The figures are from virtual time. No fix has been tried.

| Trigger | Symptom | Cause | Test, marked as expected to fail |
| --- | --- | --- | --- |
| The leading encoder fails | A timed output pauses for the skew | A lagging input's packets are backdated only after a takeover | `TestMergeDoesNotPauseWhenItsLeadingEncoderFails` |
| The source gateway is drained | The backup input's holes are not filled | The contribution flows only towards the source | `TestDrainedSourceFillsTheHolesOfTheBackupInput` |
| The mode changes to `switch` while the primary input is dead | 5 packets (20 ms) are lost | The contribution ends before the lease has moved, and a switch replays nothing | `TestMergeWithoutAPrimaryInputChangesToSwitch` |
