# A manager with an empty disk reported evicted time as good

Found by reading the code.

**Cause.** The record of a long run outlasts the eviction of its faults. Only the manager that evicted them knew where its history starts.

**Fix.** A new database stores the latest horizon of the peers that first fill it, and its reports start there. That deletes nothing, and a filled database keeps its own horizon.

**Test.** `TestOnlyAnEmptyReplicaInheritsTheHorizon`.

**Limit.** A backup and a peer of an earlier release give no horizon.
