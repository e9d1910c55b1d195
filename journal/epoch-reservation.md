# The previous epoch outlived a restore

A tester of the operator's tools restored on one manager and started the other two first. They acknowledged a stream, which disappeared when the third started.
After a `new-epoch` on another manager, a restore exited with 0 and had no effect.

**Cause.** The commands only read the witnesses' epoch. Nothing outside one disk knew of the new epoch, so the old one could elect a leader, and a second command chose the same number.

**Fix.** Just before it replaces the storage, the command claims term 0 of its epoch on every relay of the recovered state, and on the witnesses in the replaced log.
Released relays understand that claim. A relay that restarts forgets it, but its new incarnation is of no use to the old epoch.
If no relay remembers the first of two commands, both still choose one number. The first log index is therefore the time, and the later command has the longer log.
A higher term would not do: Raft does not replace a committed index with a lower one.

Because the claim ends the running epoch, a restore into another directory is now refused while that manager runs.

**Unreachable witnesses.** At first the command only warned of relays that did not answer, so a partitioned cluster kept acknowledging changes. It now refuses before the claim
if more than one node may be running unseen, unless it has `--assume-stopped`. It also asks the previous managers that `node.json` no longer lists.
A refused connection counts as a stopped process, whose incarnation is gone. A firewall that rejects connections looks the same.

A majority of the witnesses in the local log would be a milder rule, but a leader that runs on replaces each witness that it cannot reach, down to two.

**Cost.** A recovery after the loss of two hosts needs the flag, because nothing tells a lost host from one that is cut off.

**Open.** With an empty disk, and a backup that is older than most relays, the command does not know whom to tell. Refusing every restore onto an empty disk
would refuse the usual case. An election that asked every relay would take 1 s longer while one is dead.

**Tests.** `TestPreviousEpochElectsNoLeaderAfterARestore`, `TestLaterRecoveryReplacesOneThatHasNotStarted`, `TestRecoveryIsRefusedWhileThePreviousEpochMayContinue`,
and for the open part `TestRestoreEndsAnEpochWhoseWitnessesItDoesNotKnow`.
