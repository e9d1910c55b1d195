# The rolling restart cut `treecast receive` at a pair

- **Found by** a tester of the operator's tools. After a reboot of 10 s, the second gateway was safe to power off before the receiver had reconnected to the first. It lost 3 to 11 messages.
- **Cause.** A gateway's drain compared only the outputs that have a URL.
- **Fix.** A stream is moving while the drained gateway has more native connections than its partner.
- **Cost.** A receiver that cannot reach the partner keeps the drain waiting until it leaves.
- **Test.** `TestGatewayDrainWaitsUntilThePartnerHasItsNativeReceivers`.
