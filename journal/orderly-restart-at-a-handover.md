# An orderly restart at a handover lost the next booking's start

What this entry leaves open has since been fixed: see [one owner for each output](output-ownership.md).

- **Found by** a tester of the connectors, at a site's only gateway. A restart of 1.6 s with handovers at seven offsets then lost up to 3.1 s in 8 of 14 streams.
- **Cause.** The checkpoint omitted a stream that had had no packet yet, and one whose messages waited behind the earlier booking. Both joined at the live edge.
- **Fix.** The first continues from the start of the epoch that its markers have shown. For the second, the checkpoint has each output's backlog.
- **Cost.** The checkpoint has a new field. If a rollback restarts a gateway that has such a backlog, the earlier release omits it without a discontinuity.
- **Test.** `TestOrderlyRestartKeepsTheStartOfABooking`.

**Open: the end of the earlier stream.** The managers release an ended stream at once if its gateway is down. The next process then gets a table without it,
and does not play what the checkpoint has: up to one latency is lost, and no status remains to count it. That was so in 2 of those 14 streams.
The managers cannot tell a restart from a failure, and a dead gateway must not delay a release. `TestOrderlyRestartKeepsTheEndOfAReleasedStream` is marked as expected to fail.

The outside checker of histories once saw six messages lost uncounted just before the only gateway was terminated. That fits this bug, but the run was not recorded.
