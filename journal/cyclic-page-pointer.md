# One wrong page pointer exhausted a manager's memory

A tester of the operator's tools made a branch page of `history.db` point to itself. The manager allocated without bound. It was seen once with `raft/log.db` too.

**Cause.** bbolt's cursor appends to a stack until it reaches a leaf. That is no panic, so the handling of corrupt pages never ran. `Tx.Check` follows the same pointers.

**Fix.** Both files are opened through `boltfile`, which first walks the free list and the branch pages and refuses a page with two references. It reads one leaf for each branch.
A file that is corrupted in this way while the manager runs is detected only at the next start.

**Test.** `TestCyclicPagePointerIsDetectedAtTheStart`.
