# A backup source without a signal turned a stall into loss

- **Found by** a tester of the connectors. The source gateway paused for 0.8 s, and the stream lost 1 s. Without a backup input it lost nothing.
- **Cause.** A standby took over at any rank, and the source then discarded its backlog.
- **Fix.** A source gateway without a signal waits as long as its partner's hold queue lasts, or until it has a signal. It takes over in the end, because a change of the plan needs markers from a live origin.
- **Test.** `TestStandbyWithoutASignalWaitsForAStalledSource`.
- **Still open.** With real processes on a loaded host, 2 of 17 runs lost the stall. The cause is unknown. A guess is that the resumed source is held, and so ranks below its partner.
