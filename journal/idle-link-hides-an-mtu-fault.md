# An idle link hid that it dropped full-size datagrams

**Found by** a tester of the bypasses, who lowered the MTU of a backup link, and killed the primary relay 20 s later. In 5 of 7 runs the link had stayed up, and the gap was about 830 ms. Nothing was lost.

**Cause.** A session sent full-size probes only while it came up, or after it had missed a large datagram.

**Fix.** On a link without stream packets, each end sends one full-size datagram of padding about every 4 s. The next hello reports its size, like that of any
datagram, and a peer that has missed it requests probes. Every release already ignores padding and compares those sizes.

**Rejected.** A periodic probe does not work, because hellos do not report a probe's size. A periodic request for one costs several probes on a long link, and starts the timer of a suspicion
each time. Taking down a link whose streams pass would interrupt them.

**Near an overload** a node sends no padding. I added that, and lengthened the period from 1 s, after the first version had failed [priority seed 45](lasting-overload-hurts-too-many-streams.md#the-outcome-is-chaotic).

**Cost.** 3 kbit/s in each direction of an idle link, and less below 3 Mbit/s.

**Tests.** `TestIdleLinkThatDropsFullSizeDatagramsGoesDown` and `TestFullSizeDatagramsTestEachLinkAndCloseNoneWhoseStreamsPass`.

**Links with streams** were at first not padded, so one with streams in one direction was not tested in the other. They are now padded on idle capacity. If only padding and probes are
missed, the link is degraded, and the managers bypass it. The degrade first held for two padding periods. Loss of 50 to 80% can look the same, and its detours then outlasted the fault by 8 s.
So the end now requests a probe four times a second, and the first that arrives ends the degrade.
