# A URL that moved to the site's key skipped the previous holder's lead

- **Found by** the combined schedules with output changes, in seed 1342: one message was lost while the pair's link was cut.
- **Cause.** The URL's gateway got the lease with a progress that was ahead of its own playout, and changed the key at once. The site's queue then discarded a message that the partner had sent only to the site's other outputs.
- **Fix.** The move waits until the playout has reached that progress.
- **Wrong guess.** That the queries on the pair's link were missing. This move needs none.
- **Test.** Seed 1342 in `TestOutputSeedsThatFoundDefects`.
