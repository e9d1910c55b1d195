# An SRT output abandoned one in 16 packets after a pause

Found by a tester of the connectors. After a pause above 1 s, or at the start of a connection, the output counted a drop that was none. If the path lost that packet, it was never sent again.

- **Cause:** gosrt gives a packet whose sequence number is 1 modulo 16 the send time of the previous one, and then drops it as too old.
- **Fix:** After a pause the proxy sets that time to the present. It is an unexported field, and v0.19.0 is the newest version.
- **Test:** `TestOutputRepairsTheSecondPacketOfAProbePairAfterAPause`.
- **Remains:** The tester's lossy case still lost one packet, down from two. It also drops the last packet before a pause above the latency, which SRT cannot notice in time. That this was the lost one is an inference.
