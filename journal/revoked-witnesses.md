# Revoking relays stopped the managers

A tester of the operator's tools replaced six relays, drained them and revoked them in a loop. Every later request got `no-quorum`, also after a restart of every node.

**Cause.** The six were six of the nine witnesses. The managers reject a revoked node at once, and replacing a witness needs a majority of the old ones.
The leader replaced them only twice a second. The same delay had two more effects: a cluster that `manager add` had just regrown from one manager
elected nobody if its leader died, and drained relays stayed witnesses although they were "safe to power off".

**Fix.** The leader moves the witnesses off a relay before it commits its revocation, also one that it learns from the nodes after a restore.
Drained relays are not selected. A drain, a topology and a change of the managers are answered only after the witnesses have followed.
`manager add` also refuses a relay's id: it used to take the relay's witness for a replica, and the refused removal then revoked the relay.

I first wanted to readmit a relay when its revocation failed. A request that times out may still commit, so the leader avoids that relay for the rest of its term.

**Cost.** Such a request takes two more log entries if it concerns a witness, and up to 2 s more while other relays drop packets.

**Tests.** `TestRevokingEveryRelayWitnessKeepsTheQuorum`, `TestDrainedRelaysCanStopTogether`, `TestRegrownClusterSurvivesItsLeaderAtOnce`, `TestRelayIsNotAddedAsAManager`.

**A bug of the fix.** Its lock is held across a commit. A wait for a `sync.Mutex` stops virtual time, so `TestRandomFaultsLoseNoAcknowledgedCommand` hung. The lock is now a channel.
