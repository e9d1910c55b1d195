# A race in the test of a superseded leader

`TestSupersededLeaderNeitherAppliesNorReads` failed once on an overloaded machine: the old leader committed. It did not repeat in 300 runs.

**Cause.** A claim returns as soon as a quorum has it, and the test restarted the claimant at once. The old leader can then reach a majority that lacks the claim, and every replica.
That substitution is safe, because a restarted candidate has lost its campaign. Cutting those connections gives the same output every time, also at `78c6add`.

**Fix.** The test lets the claim reach every witness first, as it nearly always did.
