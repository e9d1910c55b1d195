# An old manual selection took effect again after a restart

- **Found by** a tester of changes on air. The stream had followed a selection of the backup input, and left that when it failed. After the source gateway's restart it switched to the backup again.
- **Cause.** The table keeps the latest selection, and only the gateway's memory knew that it had been followed.
- **Fix.** The gateway writes a selection to `selections.json` when the stream leaves the selected input. One that is pending or still in effect applies again after a restart, which restores the operator's choice.
- **Rejected.** Recording it in the managers' state. That needs a quorum between the switch and the restart, and a new cluster version.
- **Limit.** A gateway that loses its disk, and has no partner that remembers, follows the selection once more.
- **Test.** `TestSelectionTakesEffectOnceAcrossARestart`.
