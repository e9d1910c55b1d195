# A restarted gateway took a new stream's lease without its buffer

- **Found by** the simulation, with the requests and the checks of the outside checker of histories.
- **Symptom.** A stream started while one gateway of a pair was dead and the other was drained. The first returned within the stream's latency, and the site lost the first 0.6 s.
- **Cause.** A gateway that has had no packet lacks nothing if the holder's progress is at offset 0. But the progress stays there until the first message leaves the playout buffer.
- **Fix.** That holds only if the holder has no epoch yet, or if this gateway is at the start of the same one.
- **Test.** `TestGatewayThatRestartsBeforeTheFirstMessageIsDueLeavesTheLease`.

The next sweep showed a second way. A gateway died just after its site was added to a stream, before the lease had a term. Its partner delayed the takeover by the latency, for a stalled holder
that did not exist. The first gateway restarted within that time and took the lease, and the site lost 0.5 s. The delay now applies only to a lease that has had a holder.
Test: `TestStandbyTakesALeaseThatItsDeadPartnerNeverHeld`.
