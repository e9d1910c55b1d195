# Faults that were in progress at a backup

A tester of the operator's tools took `backup --history` during a fault, ended the fault, and restored onto empty managers. An input loss became 100% available, and a link stayed down for ever.

**Causes.** A silence in progress is only a field of its span. The node's next revision of the span cleared it, and the incident that replaced it was among the lost records.
An open record lasts until its process ends, and the revision that closed the link's record was lost too.

**Fix.** When the managers find a lost period, they store each silence that was in progress as an incident. An open record that the node does not upload again ends where the loss begins.
Keeping closed records on the nodes would have fixed both, but only for a backup younger than that buffer.

**Tests.** `TestSilenceInProgressAtABackupSurvivesTheRestore`, `TestLinkOutageInProgressAtABackupLastsOnlyIfItsNodeRepeatsIt`.

## A stall during the restore

A restore showed an outage as 100% available in 1 of 4 runs. A stall of over 100 ms splits a node's process into two runs, and the next upload has both.
Each gave a record of the lost period under the same key, from its own start. The archive broke the tie by the bytes, so the later start won, and only 0.1 s was unknown.
With the gateways stopped for 0.3 s during the restore, 6 of 6 runs were wrong, against 0 of 6 without that. The period now starts with the first run of the process, and 4 of 4 were right.
