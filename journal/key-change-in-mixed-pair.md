# A change of an output's key repeated 2 s in a pair with two builds

- **Found by** a tester of delivery. A URL moved from the site's key to that of a gateway which still ran `78c6add`, and both gateways sent it for 2 s.
- **Cause.** A regression from [deferred moves](output-key-change.md). The new gateway waited until the timeout for a lease that the old one never took.
- **Fix.** Tables have the checksums of the partner's URLs only from cluster version 3.
- **Cost.** Below that version a move is not exact, also between two new gateways. One run repeated a message, and one paused for 1 s.
- **Test.** `TestPartnerURLChecksumsNeedClusterVersion3`.
