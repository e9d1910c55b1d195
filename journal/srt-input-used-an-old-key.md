# An SRT input decrypted with an old key

Found by a tester of the connectors. When the path lost an encoder's key announcements, 322 of 1,501 messages went on air as garbage, with the input `good`.

- **Cause:** gosrt decrypts with the key that a packet's flag selects, whether or not that key was replaced since its last use. AES-CTR cannot detect that.
- **Fix:** The proxy follows the announcements. It disconnects a peer that changes to a key which it has not announced, and discards a retransmission whose key has been replaced.
- **Test:** `TestInputDeliversNothingWithAKeyThatLibsrtFailedToAnnounce`, against libsrt.
- **Wrong guess:** Discarding packets until an announcement arrives. libsrt announces both keys at once, so a late announcement cannot be told from the next one, and the input never caught up.
- **Cost:** An announcement that arrives only after the change of keys costs a reconnection.

**Open: a regression of this fix.** A tester of the fix paused the gateway for a whole `kmpreannounce` period, and lost 241 of 1,501 messages where the earlier build lost none.
libsrt apparently makes a new key only on an acknowledgement, and without one changes back to its old key. The input sees the same packets as after a lost announcement, so it disconnects.
The fix stays, because this loss is reported and the garbage was not. By default that period is 4,096 of 16 million packets. `TestInputKeepsAnEncoderThatReturnsToItsOldKey` is marked.

**Not reproduced: 150 corrupt messages in one overloaded run.** Ten runs of twelve encrypted inputs with stalls, loss, jitter, bursts and pauses had none, with libsrt, ffmpeg and a gateway as encoders.
Nor did the loss of a whole key period, or a retransmission from two periods earlier: without acknowledgements libsrt makes no new key, so the input disconnects it.
One gap remains in theory. The proxy trusts an announcement that it has passed on, although gosrt drops it if 1,024 packets wait. libsrt repeats it, so that cannot explain most of a key period.
