# Two tests assumed an order between two gateways

Each failed once in twelve copies of the process tests. In both cases the product was right.

- `TestCredentials/RevocationClosesConnections`: The sender and the receiver share the revoked token. If the source gateway closes first, the receiver gets `sender-abort` ahead of its own revocation.
  The test now accepts that one discontinuity, and still requires the revocation within 2 s.
- `TestOperatorSeesADeadStandbyAndSwitchesByHand`: It expected the first incident at the receiving site. The source's site has its own, which is earlier and usually reached the managers later.
  The test now waits for the receiver's, and checks the site of every incident.

With four clusters on two cores, the second test still failed 2 of 20 runs: the stream returned to its primary input within a second of the manual switch.
In the one later run that recorded this, a stall had paused the test's own encoder for 218 ms, which is a loss of signal. The encoders now measure their pauses,
and only a measured pause excuses an `input-lost` at the source. That switch needs a pause of the backup encoder, and a lost programme or an overloaded gateway as its reason. With six clusters, the encoders pause for seconds and the test can still fail.
