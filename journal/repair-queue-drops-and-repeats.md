# The repair queue dropped some packets, and repeated others

**Found by** the simulation, after [two changes of the recovery](cpu-loss-at-the-peak.md) had shifted its timing. A dump of one stream's logs, holes and cursors at every node showed both causes.

| Overload seed | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 34 | A gap of 315 ms | When a catch-up became urgent, the cursor dropped its deferred packets, and relied on the request to queue them again. That leaves out what has filled a hole within the last round trip, so two packets waited for the next request | The deferred packets move to the urgent queue | `TestResumeFromKeepsTheDeferredPacketsQueued` |
| 576 | One reliable message lost | On a full link, a slow stream's repairs came 25 ms apart. The child often saw no progress for 10 ms and asked again, and the parent queued the packet in flight again. A third of the repair was duplicates, and its end expired in the parent's log | A request does not restart a repair that is in progress. If its start was lost, the following packets show that to the child | `TestRepeatedRequestDoesNotRestartARepairInProgress` |

`TestOverloadSeedsThatFoundDefects` runs both seeds, and the first 1,000 schedules pass. In seed 576, the highest latency fell from 2.2 to 1.7 s.

**Wrong guess.** The longer batches were blamed for seed 34, and only exposed it. Keeping a queued packet beyond the log's retention might have saved seed 576, but not the wasted capacity.

**On real processes** the gain is within the noise. These runs of `treecast-bench cpu-loss` alternated on 32 cores:

| | `30b9e61` | With the fixes |
| --- | --- | --- |
| Reliable messages lost | 14,911; 0; 0 | 7,736; 20,405; 0 |
| Longest gap after the shortage, s | 3.6; 2.8; 2.2 | 2.9; 3.6; 2.2 |
| Highest share of duplicates, % | 6.0; 5.6; 4.7 | 5.5; 4.6; 3.7 |
| Cores | 26.8; 27.5; 27.0 | 27.3; 27.8; 27.2 |
| Wait for the hypervisor, s | 5.2; 4.8; 1.1 | 2.7; 3.3; 0.9 |
