# A corrupt log blocked a restored cluster

A tester of the operator's tools restored on one manager while another's log was corrupt. That one exited, and a new epoch needs every manager, although the manual says that their disks are replaced.

**Fix.** A manager that cannot read its storage asks the others. If one has an epoch that has not started, it moves its storage aside and joins.
Otherwise it exits as before, 2 s later. If it starts before the restored manager, it joins at its next start.

**Wrong guess.** The first fix stopped asking after 2 s. Under the race detector on a loaded host, the restored manager was running but its responses
timed out for that long, and the corrupt one exited. A timeout says nothing about the epoch, so it now waits for every manager that accepts its connection.
A frozen manager therefore delays the exit by up to 30 s.

**Tests.** `TestNewEpochReplacesACorruptLog`, `TestUnreadableStorageWaitsForMembersThatAcceptConnections`.
