# An idle link hid that it dropped full-size datagrams

**Found by** a tester of the bypasses, who lowered the MTU of a backup link, and killed the primary relay 20 s later. In 5 of 7 runs the link had stayed up, and the gap was about 830 ms. Nothing was lost.

**Cause.** A session sent full-size probes only while it came up, or after it had missed a large datagram.

**Fix.** On a link without stream packets, each end sends one full-size datagram of padding about every 4 s. The next hello reports its size, like that of any
datagram, and a peer that has missed it requests probes. Every release already ignores padding and compares those sizes.

**Rejected.** A periodic probe does not work, because hellos do not report a probe's size. A periodic request for one costs several probes on a long link, and starts the timer of a suspicion
each time. Padding a link that has streams would take it down although their packets pass, so such a link is still tested only up to their size.

**Near an overload** a node sends no padding. I added that, and lengthened the period from 1 s, after the first version had failed [priority seed 45](lasting-overload-hurts-too-many-streams.md#the-outcome-is-chaotic).

**Cost.** 3 kbit/s in each direction of an idle link, and less below 3 Mbit/s.

**Tests.** `TestIdleLinkThatDropsFullSizeDatagramsGoesDown` and `TestFullSizeDatagramsTestOnlyALinkWithoutStreamPackets`.

**Open.** A link with streams in one direction is not tested in the other, and one with small packets not at full size. `TestLinkThatDropsFullSizeDatagramsAgainstItsStreamsGoesDown` is marked.
