# SRT callers evicted each other

Of 300 libsrt encoders that called one port at once, about half connected. A libsrt listener took all.

- **Cause:** The proxy opened a loopback socket for each induction, and kept at most 128. gosrt derives its SYN cookie from that socket's port, so an evicted caller came back with an invalid cookie.
  A flood of inductions from forged addresses had the same effect on a single encoder.
- **Not chosen:** A higher limit. It moves the threshold, and gives a flood more descriptors.
- **Fix:** The proxy answers an induction without state, as libsrt does. Only a conclusion with the cookie of its source address gets a session, and the proxy replaces that cookie with the one that gosrt expects.
  The limit now counts only callers that wait for gosrt or have been rejected. An evicted one keeps a valid cookie, and its next repetition succeeds.
- **Tests:** `TestCallersWhoseHandshakesOverlapAllConnect`, `TestHandshakeFloodTakesBoundedResourcesAndDisplacesNoCaller`. With libsrt, all 300 connect within 2 s on two cores.
- **Cost:** A conclusion with a wrong cookie is ignored and no longer counts as a rejection, because its source may be forged.
