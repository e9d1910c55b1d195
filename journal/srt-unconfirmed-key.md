# An SRT output changed to a key that the decoder did not have

A tester of the connectors cut the path during a key announcement. The decoder emitted corrupt payloads for a whole key period.

gosrt stops announcing a key when it starts to use it, and AES-CTR cannot detect a wrong key. The proxy now repeats the announcement ahead of each
packet whose key is unconfirmed.

**Open:** a packet is still corrupt if it arrives although every announcement up to its own was lost. Test: `TestPathThatLosesOnlyKeyAnnouncementsCorruptsNoMessage`.

The first fix withheld those packets. A tester of the fix showed that this loses messages on a lossless path whose round trip exceeds `kmpreannounce`.
A disconnection would be missed during the outage. Test: `TestLostKeyAnnouncementsCorruptNoMessage`.
