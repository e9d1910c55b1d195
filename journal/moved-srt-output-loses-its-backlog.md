# An SRT output lost the decoder's latency when it moved to the standby's key

- **Found by** a tester of the connectors, with two healthy gateways. At `latency` 1000, the decoder lost 1.3 s.
- **Cause.** The new holder kept a backlog while the decoder stayed with its partner. The change of the key then replaced that output by one without the backlog and the wait.
- **Fix.** Both pass to the output with the new key. After a move between the two gateways' keys, the new output also waits for the highest latency that a peer can negotiate.
- **Test.** `TestMovedSRTOutputKeepsItsMessagesUntilTheDecoderIsFree`.
