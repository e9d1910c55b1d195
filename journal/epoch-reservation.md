# The previous epoch outlived a restore

A tester of the operator's tools restored on one manager and started the other two first. They acknowledged a stream, which disappeared when the third started.
After a `new-epoch` on another manager, a restore exited with 0 and had no effect.

**Cause.** The commands only read the witnesses' epoch. Nothing outside one disk knew of the new epoch, so the old one could elect a leader, and a second command chose the same number.

**Fix.** Just before it replaces the storage, the command claims term 0 of its epoch on every relay of the recovered state, and on the witnesses in the replaced log.
Released relays understand that claim. A relay that restarts forgets it, but its new incarnation is of no use to the old epoch.
If no relay remembers the first of two commands, both still choose one number. The first log index is therefore the time, and the later command has the longer log.
A higher term would not do: Raft does not replace a committed index with a lower one.

Because the claim ends the running epoch, a restore into another directory is now refused while that manager runs.

**What remains.** Witnesses that run but are unreachable or unknown cannot be told. The command names the relays that did not answer, and says to start the restored manager first.

**Tests.** `TestPreviousEpochElectsNoLeaderAfterARestore`, `TestLaterRecoveryReplacesOneThatHasNotStarted`.
