# An output lost its buffer when its key changed, or its site got a partner

What this entry leaves open has since been fixed: see [one owner for each output](output-ownership.md).

- **Found by** a tester of changes on air (a URL moved from a gateway's key to its site's lost 1.2 s), and one of the connectors (the same when the site got a second gateway).
- **Cause.** The managers started a new interval for the moved URL. The gateway that was sending it opened its new lease as a standby, so it closed an SRT connection, and its empty partner could win.
  With tables that arrive 200 ms apart, 9 of 16 variants also lost, repeated or paused for at least that long.
- **Fix.** The URL keeps its interval. A gateway that already sends starts as the holder. If the stream has a lease, both gateways keep the old key until the gateway with the URL's own key holds that lease.
  The table has checksums of the partner's URLs, so that a gateway can tell a move from a removal, which must stop at once.
- **Rejected.** Dividing the messages by the source's mark. That is exact only if both tables arrive within the latency, and needs two bindings of one SRT address.
- **Wrong guess.** That both gateways are present. 3 of 300 schedules repeated messages, because one that returned from a fault still waited under the old key, or its partner had stopped waiting.
- **Later.** [A move from one gateway's key straight to the other's](move-between-two-gateway-keys.md).
- **Test.** `TestOutputChangesItsKeyWithoutLossOrRepeats`, and `TestCombinedSchedulesWithOutputChanges`. If the URL does not keep its interval, 17 of its first 30 seeds fail.
