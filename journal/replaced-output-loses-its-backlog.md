# A replaced output lost its backlog

- **Found by** the simulation, with the requests and the checks of the outside checker of histories.
- **Symptom.** An update replaced an output just after a handover from a booking with a higher latency. Neither address got the messages that were still waiting: 0.8 s in the test.
- **Cause.** The backlog belongs to the output, and was removed with it.
- **Fix.** The replacing output starts with a copy of it.
- **Test.** `TestReplacingOutputGetsTheBacklogOfAHandover`.
