# A read whose token was revoked while it ran got status 500

Found by a tester of the core, with a report that waited for a paused follower.

- **Cause:** The revocation cancels the request's context with the 401 problem as its cause, but the history's scans returned `context.Canceled`.
- **Fix:** They return the cause, as does the list of streams.
- **Test:** `TestCancelledReadsReturnTheCause`.
