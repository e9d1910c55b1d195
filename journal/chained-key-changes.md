# A second change of an output's key within 2 s loses or repeats messages (open)

- **Found by** a tester of delivery. A URL moved from the site's key to one gateway's, and 0.5 s later to the other's.
- **Symptom.** With `latency_ms` 1500, 90 ms were lost. With the default latency, up to 190 ms repeated without a counted discontinuity. In the test, 1 s repeats.
- **Cause**, from reading. The second gateway has completed the first move, and starts a new output. The first still defers it, and sends under the site's key until the timeout.
- **Not tried.** A handover between two gateways' keys, which needs a lease that outlasts the site's last output. Ending the first move early would lose one latency.
- **Related, also open.** If both gateways' URLs move to the site's key in one update, one message repeats, because both start as the sender.
  If a URL moves to the site's key while the partner is down, and its gateway then pauses while the partner returns, 1.3 s of old messages follow newer ones.
- **Test.** `TestOutputChangesItsKeyAgainDuringAMove`, marked as expected to fail. The related cases have none.
