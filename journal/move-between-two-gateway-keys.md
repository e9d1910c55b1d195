# A URL that moved from one gateway's key to the other's lost one latency

- **Found by** reading the code of [deferred moves](output-key-change.md).
- **Cause.** The URL is a new output at the second gateway, which gets no earlier message. The first discarded its buffer at once.
- **Fix.** The first gateway keeps the URL until the second's first message, with the query of [key-change-during-gateway-fault.md](key-change-during-gateway-fault.md).
  It asks every neighbour, because its table names no partner. Without a response it stops after the latency and 300 ms.
- **Cost.** If the pair's link is down, up to 300 ms repeat.
- **Rejected.** Dividing the messages by the source's mark. That loses messages if the second gateway gets its table late.
- **Tests.** `TestOutputMovesBetweenTheKeysOfTwoGateways`, `TestGatewayKeepsAURLOnlyForAMoveToItsPartner` and `TestCombinedSchedulesWithOutputTransfers`.
