# An output that was added during a pause of 71.6 minutes stayed silent

Found by a tester of the connectors, by reading.

**Cause.** Timestamps wrap after 2^32 microseconds. After a pause within a minute of a multiple of that, the receiver took new messages for ones that had been
under way for the whole pause, and withheld them from each output that had started meanwhile.

**Fix.** An apparent delay of whole periods is a pause. A receiving gateway that is itself stopped for just that long cannot tell the two apart.

**Test.** `TestStartDuringAPauseOfWholeTimestampPeriodsWithholdsNothing`.
On real processes after such a pause, the new output got 0 of 100 messages before the fix, and all with it.
