# A merge lost packets when its lease returned after a short cut

- **Found by** the simulation: combined seed 31675. The publishing gateway was cut off for 78 ms, and its drained partner took over and handed back 4 ms later. Two packets were lost.
- **Cause.** A packet counted as safe 50 ms after it was published, even if the gateway had no contact. The second replay therefore began after packets that had never left, and cut the first replay short.
- **Fix.** That time starts again when the contact returns.
- **Test.** The seed, in `TestCombinedSeedsThatFoundDefects`.
