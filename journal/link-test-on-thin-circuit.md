# `link test` disturbs streams on a thin circuit (partly open)

**Found by** the simulation. Behind a policer of 0.6 Mbit/s, 3 of 12 tests broke a promise of a best-effort stream, and all delayed it by 190 to 340 ms.

**Cause.** A trial ended only after five lost datagrams, which is 250 ms of such a stream. Its small padding also took each token before the
bucket held enough for a stream's packet, so the policer dropped only the stream.

**Fix.** Below about 5 Mbit/s, the first loss ends a trial on a link that had none before. After a trial with loss, padding has the full size.
All 12 tests then keep the promises. Test: `TestLinkTestLosesNothingBehindAThinPolicer`.

**Open.** The added delay is still above the manual's: 40 to 75 ms at 1.5 to 2 Mbit/s, up to 190 ms at 1, and 96 to 334 ms at 0.6. Without a policer
it is up to 50 ms. On a policed 2 Mbit/s that is 85% full, 3 of 12 tests still degrade the link for a moment (before: 12).
Only a loss reveals a policer, and a slow stream notices and repairs a loss at its own packet rate. The same test marks this.
