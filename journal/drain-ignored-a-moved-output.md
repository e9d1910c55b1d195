# A gateway was safe to power off while it still sent a URL that had moved to its partner

**Found by** a tester of the operator's tools. An update moved a URL from one gateway's key to its partner's, and `node drain --wait` returned after 0.3 s. A stop then lost the rest of one latency.

**Cause.** The first gateway keeps such a URL for one latency. The drain looked only at the outputs in the new specification.

**Fix.** The stream is `moving` while the drained gateway reports an output that only its partner's key has. A report from before the update lists it too, so no field was needed.
In three reruns the drain ended 1.4 to 4.6 s after the update, and nothing was lost.

**Test.** `TestGatewayDrainWaitsForAnOutputThatMovesToThePartner`. An older test had each gateway report the outputs of both, and now gives the drained one only its own.

**A regression.** A tester of this fix called one SRT server under the site's key and under the partner's, with two secret stream ids, and the drain never ended.
A report has redacted URLs, so the site's standby output looked like the partner's. Only entries beyond those that the gateway should have now count:
`TestGatewayDrainTellsAMovedOutputFromTheSitesWithAnotherSecret`.
