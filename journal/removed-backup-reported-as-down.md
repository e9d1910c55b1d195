# A removed backup source showed as `gateway-down` for 5 s

- **Found by** a rerun of the case in [pair-verdicts.md](pair-verdicts.md), in three of five runs.
- **Cause.** The report needed the backup source's run to extend 50 ms beyond the close of its input. A gateway without streams uploads its run only every 5 s, after which the incident became a switch.
- **Fix.** An input that closes at the end of its gateway's latest known run counts as removed too.
- **Rejected.** A higher term for the remaining source's epoch. That epoch would outrank a backup source that is added later, while the source is cut off.
- **Test.** `TestRemovalOfTheInputInUseIsASwitchBeforeTheNextUpload`.
