# A risk group's drain removed a gateway from its plans

Found by a tester of the core promises. Draining a group with one gateway of a pair stopped that gateway's own outputs, its backup source, or the whole site if the partner was down. The drain was safe.

- **Cause:** The group put the gateway into `Excluded`, and the planner omits an avoided gateway that has a partner.
- **Fix:** `state.ListEvacuatedIDs` leaves such gateways out, and the drain assesses them as a gateway's own drain does. What-if counts a partner that is down. The replacement of a late change and defragmentation could omit a gateway in the same way, and now check `omitsGateway` (found by reading, no test).
- **Test:** `TestGroupDrainKeepsAReceivingGateway`, `TestGroupDrainWaitsForTheLeaseOfABackupSource`.
- **Cost:** A group that also holds the gateway's only relay now lists its streams as exposed.
