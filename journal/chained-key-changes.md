# A second change of an output's key within 2 s lost or repeated messages

- **Found by** a tester of delivery. A URL moved from the site's key to one gateway's, and 0.5 s later to the other's.
- **Symptom.** With `latency_ms` 1500, 90 ms were lost. With the default latency, up to 190 ms repeated without a counted discontinuity. In the test, 1 s repeats.
- **Cause**, from reading. The second gateway has completed the first move, and starts a new output. The first still defers it, and sends under the site's key until the timeout.
- **Fix.** The query of [key-change-during-gateway-fault.md](key-change-during-gateway-fault.md) ends the first move at the new output's first message.
  That alone lost one latency, because the second gateway's playout buffer still had a message from before the first move. A buffer is now emptied with its last output.
- **Later.** [A handover between two gateways' keys](move-between-two-gateway-keys.md) once the first move is complete.
- **Related, also open.** If both gateways' URLs move to the site's key in one update, one message repeats, because both start as the sender.
  If a URL moves to the site's key while the partner is down, and its gateway then pauses while the partner returns, 1.3 s of old messages follow newer ones.
- **Test.** `TestOutputChangesItsKeyAgainDuringAMove`. The related cases have none.
