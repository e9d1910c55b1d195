# Pages of events by until and after skipped old events

A tester found it by reading. From the second page on, only events that were still in the replicated log were listed.

Cause: the scan of the history applied the limit before `after`.

Fix: the scan continues until the page is full. Without `since`, each page reads the events before it again.

Test: `TestPagesByUntilAndAfterSkipNoEvent`.
