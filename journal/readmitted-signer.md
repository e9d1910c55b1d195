# A restore dropped the revocations that a readmitted manager had signed

A tester of the operator's tools removed a manager, took a backup, added it again, and revoked a token while it led. After a restore the token worked again.

**Cause.** The restore applied the backup's removal first. It then rejected the nodes' only list, which that manager had signed and which alone held its readmission.

**Fix.** While it collects the nodes' lists, a restore rejects only the managers that are revoked permanently.

**Second cause.** A running leader also rejected that list, so it was lost if no node answered during the restore. To accept it as it was would let a removed manager's key readmit itself.
From cluster version 3, the leader that readmits a manager signs that fact separately, and every later list carries it. A restored leader adopts the readmission, and then the list.

**Open.** A manager that was readmitted below version 3 has no such signature. The leader adopts its list only once it is added again
(`TestLeaderRecoversTheRevocationsOfAManagerReadmittedBelowVersion3`).

**Tests.** `TestRestoreKeepsTheRevocationsOfAReadmittedManager`, `TestLeaderRecoversTheRevocationsOfAReadmittedManager`.
