# A merge's replay omits a packet that was under repair (open)

- **Found by** the author of the merge, who recorded it in the manual.
- **Symptom.** A link loses a packet more than 50 ms before the source gateway fails, and its repair is not complete when the new epoch arrives. The receivers report a `loss` discontinuity.
  In virtual time, one loss on a link of 55 ms was always repaired in time (3 of 3 phases). On one of 90 ms, 3 to 8 packets were lost.
- **Cause.** A new epoch clears each node's log, and the replay reaches back only 50 ms.
- **Tried.** A replay of 250 ms. The copies pass the shaper like any packet, so every takeover's gap rose to 278 ms on a network with almost no delay, against about 90 ms. That would break P3 for most streams.
- **Not tried.** Relays that keep and repair the old epoch beside the new one. Every part of a stream's forwarding state assumes one epoch.
- **Test.** `TestMergeReplaysAPacketThatWasUnderRepair`, marked as expected to fail.
