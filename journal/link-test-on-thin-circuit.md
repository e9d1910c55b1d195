# `link test` disturbs streams on a thin circuit

**Found by** the simulation. Behind a policer of 0.6 Mbit/s, 3 of 12 tests broke a promise of a best-effort stream, and all delayed it by 190 to 340 ms.

**Cause.** A trial ended only after five lost datagrams, which is 250 ms of such a stream. Its small padding also took each token before the
bucket held enough for a stream's packet, so the policer dropped only the stream.

**Fix.** Below about 5 Mbit/s, the first loss ends a trial on a link that had none before. After a trial with loss, padding has the full size.
All 12 tests then keep the promises. Test: `TestLinkTestLosesNothingBehindAThinPolicer`.

**The delay.** It was still up to 334 ms, because a slow stream notices a loss only with its next packet. While a trial may meet a policer, a marker now
follows each packet of a link that carries at most three in a round trip. A repair request suspends the padding, and the repair may borrow capacity.

Traces showed two more takers of the policer's tokens. A lost packet starts the link's MTU probes, which now wait for the repair. A request that
crossed its repair caused a duplicate, which made the policer drop the next packet, again and again. Such a request is now ignored.

In 108 tests on policed circuits of 0.6 to 4 Mbit/s with delays of 2 and 5 ms, the longest added delay fell from 302 to 78 ms.

**What that left.** With a delay of 15 or 30 ms, a repair takes several round trips: up to 238 and 622 ms (before: 490 and 622). The simulation reports a violation in 5 of those 108 tests (before: 11).
Fast repair on links with more packets made some of them worse.
A nearly full thin circuit can be degraded for a moment.

**A regression by the fast repair.** The simulation degraded a shaped 1 Mbit/s with three streams of 0.2 in 3 of 6 tests. A trial that ended with both loss and a queue
counted as a policer's, which turned fast repair on. It is now off while the latest failed trial had a queue.
The first guess, the markers before the first failed trial, explained only one delay of 98 ms. One delayed query now stops those.
None of 432 tests on shaped and policed circuits with delays of 2 and 5 ms then degrades the link or has a violation. The longest added delay is 80 ms,
except on that shaped circuit: 296 ms (without fast repair: 316). Test: `TestLinkTestDoesNotDegradeANearlyFullThinShaper`.

## Detours during a test

No repair can take less than a round trip, and a repair meets the same empty bucket. Short batches made it worse: [45 to 189 ms](shards.md) on three circuits.

| Option | Result |
| --- | --- |
| Hold each stream packet until the policer must have its tokens again | Not built. It needs the rate that the test is looking for, and costs 37 ms a packet at 0.3 Mbit/s |
| Send padding only right after a stream packet | Not built. It protects only one evenly paced stream |
| The receiving end starts the precautionary detours with the first query, a second before any padding | Built. At most 14.4 ms in all 23 cases of the simulation, with and without shards. That is the detour's extra delay |

With shards, two links were then still degraded for loss. Behind a policer, a lost packet started the MTU probes, which kept the policer dropping for 8 s, so announced loss now starts none.
On a nearly full shaper, the queries alone overflowed the queue during a pause, so the whole pause now announces loss.

Fast repair stays for streams that have no detour.
