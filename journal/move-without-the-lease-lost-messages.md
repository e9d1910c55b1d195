# A URL that moved from a drained standby's key lost messages

What this entry leaves open has since been fixed: see [one owner for each output](output-ownership.md).

- **Found by** the combined schedules with output changes: seeds 600, 20060, 20561 and 21066. Seeds 20709, 21119 and 21360 had the same cause with a slow gateway, and repeated up to 1.9 s.
- **Symptom.** Without any fault, a move between the key of a drained standby and the site's lost up to 80 ms, or repeated messages.
- **Cause.** Such a gateway never gets the lease, so each gateway changed the key at its own timeout. Those differ by the time between their tables.
- **Fix.** The gateway that gives the URL up still stops at its timeout, and then tells its partner how far it has got. The partner waits for that notice while the queries continue,
  keeps the messages that pass meanwhile, and continues with the next one (`gateway/outputend.go`). Without the notice, it starts at its timeout as before.
- **Cost.** One more kind of routed frame, which earlier releases ignore, and a copy of the stream's messages for the 2 s of such a move.
- **Rejected.** A drained standby could take the lease for the move. But all the site's outputs would then pass to a gateway that was safe to power off, and their SRT decoders would reconnect twice.
  A start that the partner names in advance does not exist with `latency_ms` 0.
- **Tests.** `TestOutputOfADrainedStandbyChangesItsKeyWithoutLossOrRepeats`, and seeds 600 and 21119 in `TestOutputSeedsThatFoundDefects`.
