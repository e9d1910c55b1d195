# An SRT output changed to a key that the decoder did not have

A tester of the connectors cut the path during a key announcement. The decoder emitted corrupt payloads for a whole key period.

gosrt stops announcing a key when it starts to use it, and AES-CTR cannot detect a wrong key. The proxy now repeats the announcement in place of each
packet whose key is unconfirmed. SRT retransmits those packets afterwards, or counts them as dropped. A disconnection was the alternative, but
the decoder would miss it during the outage, and wait for its own timeout. Test: `TestLostKeyAnnouncementsCorruptNoMessage`.
