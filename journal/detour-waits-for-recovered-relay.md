# A detour waited for a relay that had recovered

**Found by** the simulation: wide schedule 7286 had gaps of 312 and 372 ms. A relay became slow 2.2 s after another had recovered.

**Cause.** Detours around a degrade yield on a link for 2 s after an overload. A node counts as overloaded until its deferred streams have
returned, which takes 0.6 s. So the detours yielded for 2.6 s, but P3 covers the next failure after 2 s.

**Fix.** The 2 s count from the last lag of 16 ms, or from the start of the overload if that is later.
Seed 8191 had [another cause](retired-generation-leaves-a-backlog.md).

**Test.** Seed 7286 in `TestWideSeedsThatFoundDefects`.
