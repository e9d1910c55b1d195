# A change was acknowledged although no node had it

A tester of the managers blocked their API port for every node. A suspension and a token's revocation got status 200, and both receivers stayed on air.

**Cause.** A node counted as live only if links connected it to a node with a recent report. Without any report, every node was dead, and a dead node needs no change.
One reporting node that had lost its links had the same effect on all the others.

**Fix.** While no node reports, every node that is not known to be down is live. A silent region also counts for each stream that has a source and a receiver in it.
The reconciler uses the same rule before it forgets a deletion or a removed receiver, because a client's retry would otherwise succeed a few seconds later.

Counting every silent region would be simpler, but one dead site behind two dead relays would then fail each change of a stream with hundreds of receivers.

**Cost.** With every node stopped, changes are committed but answered with `outcome-unknown`. A test that expected success there was wrong: the managers cannot tell it from this bug.

**Test.** `TestAnswerIsUnknownWhileSilentNodesMayCarryTheStream`.
