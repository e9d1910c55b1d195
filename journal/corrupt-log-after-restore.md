# A corrupt log blocked a restored cluster

A tester of the operator's tools restored on one manager while another's log was corrupt. That one exited, and a new epoch needs every manager, although the manual says that their disks are replaced.

**Fix.** A manager that cannot read its storage asks the others for up to 2 s. If one has an epoch that has not started, it moves its storage aside and joins.
Otherwise it exits as before, 2 s later. If it starts before the restored manager, it joins at its next start.

**Test.** `TestNewEpochReplacesACorruptLog`.
