# Stream lists exhausted the leader's memory

A tester of the API booked 10,000 streams. Ten viewers who listed them took the leader from 0.5 to 5.5 GiB.

**Cause.** Each answer was in memory three times: as documents, as their redacted copies, and as 65 MB of JSON.

**Fix.** The list is built 32 streams at a time from one view, and written as it is built. It stops when the client leaves. A failure aborts the response, so a part never reads as the whole.

**Measured.** At `bd7f0b3` on eight cores, the same ten lists took the leader from 518 to 606 MiB, and other requests at most 0.15 s.

**Tests.** `TestStreamListIsWrittenWhileItIsBuilt`, `TestStreamListEndsWithItsRequest`.
