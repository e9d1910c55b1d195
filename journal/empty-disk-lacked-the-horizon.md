# A manager with an empty disk reported evicted time as good

Found by reading the code.

**Cause.** The record of a long run outlasts the eviction of its faults. Only the manager that evicted them knew where its history starts.

**Fix.** A new database stores the latest horizon of the peers that first fill it, and its reports start there. That deletes nothing, and a filled database keeps its own horizon.

Each page of a backup carries the horizon too, as a second gob value, which `78c6add` does not read.

**Tests.** `TestOnlyAnEmptyReplicaInheritsTheHorizon`, `TestImportIntoAnEmptyDatabaseKeepsTheHorizon`.

**Limit.** An earlier release did not write the horizon into its backups, so no fix can recover it from them.
