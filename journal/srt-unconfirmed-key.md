# An SRT output changed to a key that the decoder did not have

A tester of the connectors cut the path during a key announcement. The decoder emitted corrupt payloads for a whole key period.

gosrt stops announcing a key when it starts to use it, and AES-CTR cannot detect a wrong key.

| Attempt | Result |
| --- | --- |
| Withhold the packets of an unconfirmed key | A tester showed loss on a lossless path whose round trip exceeds `kmpreannounce` |
| Repeat the announcement ahead of each such packet | A packet is corrupt if its announcement is lost, as when an outage ends between the two |
| Queue them in order, repeat the announcement, and disconnect after 5 s | Chosen. A connection carries about one key period for each round trip at most |

A retransmission whose key has since been replaced is no longer sent. Tests: `TestPathThatLosesOnlyKeyAnnouncementsCorruptsNoMessage`,
`TestKeyChangeAltersNoMessageAtLibsrt`, `TestLostKeyAnnouncementsCorruptNoMessage`. The last one ended its outage after five packets with the unconfirmed key,
which are no longer sent. It now counts ten datagrams, as many as those packets and their announcements were.
