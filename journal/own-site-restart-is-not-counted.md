# A site that receives its own stream counted no discontinuity after its restart

- **Found by** a tester of the core. The history had the outage, but `discontinuity_count` stayed 0.
- **Cause.** Other receivers learn of a restart from the stream's sequence or epoch. A source gateway feeds its own outputs directly.
- **Fix.** A stream that is on air in a process's first table is older than the process, so its own receiver counts a restart.
- **Test.** `TestRestartOfASiteThatReceivesItsOwnStreamIsADiscontinuity`.
