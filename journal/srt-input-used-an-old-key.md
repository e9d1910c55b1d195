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
