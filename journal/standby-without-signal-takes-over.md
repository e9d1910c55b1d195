# A backup source without a signal turned a stall into loss

- **Found by** a tester of the connectors. The source gateway paused for 0.8 s, and the stream lost 1 s. Without a backup input it lost nothing.
- **Cause.** A standby took over at any rank, and the source then discarded its backlog.
- **Fix.** A source gateway without a signal waits as long as its partner's hold queue lasts, or until it has a signal. It takes over in the end, because a change of the plan needs markers from a live origin.
- **Test.** `TestStandbyWithoutASignalWaitsForAStalledSource`.
- **Second cause.** 2 of 17 runs still lost the stall. A resumed source is held until its table is confirmed, and ranked below a partner without a signal, so it handed over if that answered first.
  Adding a backup source during a cut of the source lost it in the same way, and also because the wait applied only once the lease had a term.
- **Second fix.** A held holder ranks like an input without a signal for as long as its hold queue lasts. A backup source waits from the update that adds it.
- **Rejected.** A lower rank for the standby. A drained gateway would then keep the lease of an idle stream.
- **Cost.** The addition of a backup source without a signal to a dead source completes after `burst_ms` plus 2 s.
- **Tests.** `TestHeldSourceKeepsItsBacklogFromAStandbyWithoutASignal`, `TestAddedBackupSourceWithoutASignalWaitsForASourceThatIsCutOff`.
