# A merge's replay omitted a packet that was under repair

- **Found by** the author of the merge, who recorded it in the manual.
- **Symptom.** A link lost a packet more than 50 ms before the source gateway failed, and its repair was not complete when the new epoch arrived. The receivers reported a `loss`.
  In virtual time, that took a link of about 90 ms. A drain has no timeout in which the repair could finish, and lost 3 packets on a link of 30 ms.
- **Cause.** A new epoch clears each node's log, and the replay reaches back only 50 ms.
- **Tried.** A replay of 250 ms. The copies pass the shaper like any packet, so every takeover's gap rose to 278 ms on a network with almost no delay, against about 90 ms.
- **Fix.** From cluster version 3, the table gives both source gateways the round trip of the plan's longest link, less 30 ms. A new holder starts its epoch no sooner after its partner's latest progress.
  That is no longer than an ordinary repair pauses the stream, and it is capped so that the takeover stays within the plan's worst failover.
- **Cost.** With a link of 90 ms, a drain or a takeover pauses a native receiver for 194 ms. Links of up to 15 ms add nothing.
- **Open.** A packet whose repair is lost too can still be missing. So can one below cluster version 3, or on a stream with `max_latency_ms`, which has no budget for the wait
  (`TestMergeWithoutAReplayDelayKeepsAPacketUnderRepair`, marked as expected to fail).
- **Tests.** `TestMergeReplaysAPacketThatWasUnderRepair`, `TestDrainOfAMergesSourceWaitsForARepair`.
