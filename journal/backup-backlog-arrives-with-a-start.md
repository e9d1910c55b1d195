# A backup input's backlog reached an output that had just been added

- **Found by** the simulation: combined seed 4057.
- **Symptom.** An output was removed and added again while a merge depended on a slow backup source. It then got 1.7 s of the time between.
- **Cause.** The source withholds its mark while the backup source's packets lack it, but checked that only on their arrival. One packet arrived just ahead of the table
  with the new start, and was published after it, with the mark. A receiver lets everything after a marked packet pass.
- **Fix.** A new start also excludes every such packet that has already arrived.
- **Wrong guess.** That the receiver's bound on a message's age had let them pass.
- **Test.** The seed, in `TestCombinedSeedsThatFoundDefects`.
