# A near outlier replaced a merge's true packet

- **Found by** the merger's author, who recorded it in `input-health.md`.
- **Cause.** A packet up to 16 ahead waited behind its hole, and left as soon as the flow had reached it, one packet before the true one came.
- **Fix.** If its own input continues behind it, it waits for one more packet. One with the same number and another timestamp replaces it, and it counts as rejected.
- **Cost.** A packet that the network has moved ahead is published one packet later. Its playout time is the same.
- **Test.** `TestNearOutlierDoesNotReplaceThePacket`.
