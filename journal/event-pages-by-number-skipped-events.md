# Pages by number skipped events after a step of the time

Found by reading the code.

**Cause.** A search with `after` and no `since` filtered by sequence number, but cut its pages in order of time.

**Fix.** Such a search is in order of the sequence numbers. With only `until`, each page now reads all events before that time.

**Test.** `TestPagesBySequenceSkipNoEventWhenTheTimeStepsBack`.
