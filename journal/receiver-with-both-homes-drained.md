# A receiver with both homes drained prevented a bypass, and both were safe to power off

**Found by** a tester of the core. With both relays of one receiver drained and another site's gateway dead, a stream with a remote backup source got no bypass, and `undrain --wait` hung.
Random topologies in the admission tests showed that in 37 of 60 runs, and three more faults beside it.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The stream stayed recovering | The exposures of that receiver counted as avoidable, because it had no undrained path that a failure could take | `listRecoverableExposures` omits such receivers |
| No bypass with a remote backup source | A bypass must keep each requested receiver that the current one serves, and such a request still lists the receivers without a path | `listRequiredReceivers` omits them if the base plan delivers to them |
| Without `--allow-exposed`, both homes were `safe_to_power_off` | The bypass omitted the receiver, so it added no exposure, and each drain counted on the other relay | `needsOneDrainedPath` blocks both |
| The drain of a third home, after two had failed, stayed `moving`, and a change was abandoned every few seconds | The new bypass omitted a receiver that only the old one served, so it was never confirmed | `listRequiredReceivers` keeps that receiver |

The second fix alone would have extended the third fault to remote backup sources, where the refusal had hidden it.

**Tests.** `TestReceiverWithBothHomesDrainedBlocksOnlyThoseDrains`, `TestDrainOfTheOnlyPathOfABypassIsBlocked`.

**Wrong guess.** The dead gateway is not needed for the hang, and neither is the backup source.
