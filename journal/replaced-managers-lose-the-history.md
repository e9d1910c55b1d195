# Replacing each manager in turn lost the history

Found by a tester of the operator's tools. A script replaced the three managers, or emptied their disks, one after the other. Every step succeeded,
and `stream report` then knew no deleted stream.

Cause: readiness and `manager remove` looked only at the Raft log. A manager with an empty disk first pulled the history 5 s after its start, and nothing awaited that.

Fix: a manager pulls as soon as it knows a peer, and is ready only after it has copied each reachable one. A removal makes the remaining managers pull, and
proceeds when two have finished. `add` does not wait, because it destroys nothing. `revoke` does not wait, because a compromised manager must not delay it.

Tests: `TestHistorySurvivesTheLossOfEachCopyInTurn`, `TestPeerIsPendingUntilItIsCopied`, `TestRemovalLeavesTwoCopies`.

Cost: a manager is ready later by the time of the copy, and a removal is refused while fewer than two of the others can store the history.
An earlier release answers the request to pull without pulling, so the removal's check needs upgraded managers.

Failed attempt: the first version gave a whole pull the 5 s timeout of one call. On an overloaded host a removal was then refused once.

A tester of the fix found that two followers which could not reach each other blocked a removal. The leader now collects the entries, and the others
copy them from it. Test: `TestRemovalNeedsNoPathBetweenFollowers`.
