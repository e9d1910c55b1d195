# A victim of low priority returned, and kept one of high priority off air

**Found by** a tester of the core. One request deleted the two streams that had displaced them.

**Cause.** Each deleted stream is released when it has played out, and each release starts a round of restoration. After the first, only the slower victim fitted.

**Fix.** While deleted streams hold capacity, a round is also planned as if they were released. If that restores another victim, only those return that both results include.

**Cost.** Such a round plans up to three times, and a victim can wait for one more playout.

**Test.** `TestVictimLeavesTheCapacityOfADeletionToAHigherPriority`.
