# A merge that was left with one input paused or lost packets

**Found by** the testers, as leads. The figures are from virtual time.

| Trigger and symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The leading encoder failed, and a timed output paused for the skew | A lagging input's packets were backdated only after a takeover | The merger backdates them by the measured skew, which falls by 2% of the time once the other input has failed | `TestMergeDoesNotPauseWhenItsLeadingEncoderFails` |
| The source gateway was drained, and the backup input's holes were not filled | The contribution flows only towards the source | A backup source with a hole claims a lower rank until the stream has passed it, so the source merges for that moment | `TestDrainedSourceFillsTheHolesOfTheBackupInput` |
| The mode changed to `switch` while the primary input was dead, and 20 ms were lost | The contribution ended before the lease had moved, and a switch replays nothing | The standby keeps its merge until 50 ms after its partner's has ended, and replays if it gets the lease by then | `TestMergeWithoutAPrimaryInputChangesToSwitch` |
| A lagging backup source took over, and outputs paused for up to 100 ms | It measured its lag against the time of the partner's claim, which follows the packet by the replay's margin | The claim carries the packet's age, and the backup source compares its own copy of that packet | `TestDrainOfAMergesSourceDoesNotPauseForTheSkew` |

A contribution towards the backup source was rejected: between two sites it needs a reservation of its own, for the whole life of the stream.
The cost of the fix is two changes of the source for each isolated hole. In one test, an output paused for 30 ms at the first of them.
