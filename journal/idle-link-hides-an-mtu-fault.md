# An idle link hides that it drops full-size datagrams

**Open.** A tester of the bypasses lowered the MTU of a backup link, and killed the primary relay 20 s later. In 5 of 7 runs the link had stayed up, and the gap was about 830 ms. Nothing was lost.

**Cause.** A session sends full-size probes only while it comes up, or after it has missed a large datagram.

**Fix.** None has been tried. A periodic probe must fit the control share of the thinnest link.

**Test.** `TestIdleLinkThatDropsFullSizeDatagramsGoesDown`.
