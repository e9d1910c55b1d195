# A restart can drop a stream that `78c6add` admitted on an inexact ledger

**Open.** Found by a tester of the fix for [reordered links](reordered-links-of-a-pair.md). Under `78c6add` they reordered a source pair's links, waited for a snapshot, and filled the link.
After a restart of the managers, on either build, the last stream was gone.

**Cause.** A snapshot has the plans, and its reader sums them. The log's create was accepted on the inexact ledger, and its replay is rejected on the exact one.

**No fix.** Neither the inexact ledger nor the outcome of an entry is stored. Accepting every such entry would admit the streams that were rightly refused on apply.

**Test.** `TestReorderOfAnEarlierReleaseKeepsTheLedgerExact`.
