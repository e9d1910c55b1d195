# An idle merge lost the start of its primary input

- **Found by** a tester of the connectors. The source gateway restarted before any encoder sent. When only the primary encoder started, its first 250 ms were lost without a report.
- **Cause.** The backup source had the lease. The source claimed it only after 1 s of signal, and kept only 800 ms for the replay.
- **Fix.** From its first packet, the source of a merge ranks above a partner without a signal. That also fixes a flow with pauses of over 1 s, which never qualified.
- **Test.** `TestIdleMergeTakesThePrimaryInputAfterARestartOfItsGateway`.
