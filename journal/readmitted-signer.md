# A restore dropped the revocations that a readmitted manager had signed

A tester of the operator's tools removed a manager, took a backup, added it again, and revoked a token while it led. After a restore the token worked again.

**Cause.** The restore applied the backup's removal first. It then rejected the nodes' only list, which that manager had signed and which alone held its readmission.

**Fix.** While it collects the nodes' lists, a restore rejects only the managers that are revoked permanently.

**Open.** A running leader still rejects a removed manager's list, so such a list is not recovered if no node that has it answers during the restore. To accept it
would let a removed manager's key readmit itself at any time. The leader adopts the list once that manager is added again.

**Tests.** `TestRestoreKeepsTheRevocationsOfAReadmittedManager`, and for the open part `TestLeaderRecoversTheRevocationsOfAReadmittedManager`.
