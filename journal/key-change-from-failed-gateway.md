# A failed gateway's URL stayed off air for 3 s after it moved to the site's key

- **Found by** a tester of delivery. `78c6add` took 1 s.
- **Cause.** A regression from [deferred moves](output-key-change.md). The partner assumed that the URL's gateway still sent it under an old table.
- **Fix.** It assumes so only while that gateway sends heartbeats or returns echoes.
- **Rejected.** Heartbeats alone. A gateway without a lease sends none.
- **Test.** `TestMoveToTheSiteKeyWaitsOnlyForAReachableOwner`.
