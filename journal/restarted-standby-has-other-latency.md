# A restarted standby played with another latency than the holder

- **Found by** a tester. After a change of `latency_ms` and a restart of the standby, a takeover lost 1.7 s or paused for as long.
- **Cause.** The holder follows a change by 20 ms a second, and a new process starts at the new value.
- **Fix.** A claim carries the latency in effect, which the standby adopts unless that would disturb an output of its own.
- **Wrong guess.** That a site's lease does not use the claim's clock offset. Takes do.
- **Cost.** Two bytes for each claim.
- **Test.** `TestRestartedStandbyFollowsTheLatencyOfTheHolder`.
