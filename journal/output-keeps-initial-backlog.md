# An output kept its initial backlog as latency

**Found by** the simulation (wide schedules 60 and 310), whose checker had been changed to allow it.

**Cause.** An output that opens during a backlog sets its clock that much late. The clock dropped an excess above 300 ms quickly, but the rest
at 2%, and the last 50 ms at 500 ppm, which takes 100 s.

**Fix.** A new clock drops any excess above 3 ms at the catch-up speed, until it has had none for 5 s. The checker now requires that the
extra latency ends with the backlog. While the backlog lasts, the output is still late by it, because nothing tells a receiver a message's age.

**Test.** `TestAnInitialBacklogLeavesNoExtraLatency`: 1 s after a backlog of 800 ms, the latency was 680 ms in place of 400.
