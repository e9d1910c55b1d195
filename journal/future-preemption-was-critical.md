# The pre-emption of tomorrow's booking was a critical alarm today

A tester of the operator's tools displaced a booking that started in 24 hours, and got a critical alarm at once.

**Cause.** The alarm's severity ignored the schedule.

**Fix.** It is a warning outside the stream's times.

**Test.** `TestPreemptionIsCriticalOnlyWhileContentIsDue`.
