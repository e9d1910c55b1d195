# A drained gateway that stops during a move to the site's key loses messages, uncounted

What this entry leaves open has since been fixed: see [one owner for each output](output-ownership.md).

**Found by** a tester of moves between keys, who killed a drained gateway 1 s after an update had moved its URL to the site's key. The decoder lost 1 s, and `discontinuity_count` was 0.

**Cause.** If the site already has an output, its lease is at the partner, and the drained gateway does not get it. So both keep the URL's old key for `moveTimeout`, which is 2 s.
The partner does not start earlier for a gateway that seems absent, because that may only be slow, and it counts no discontinuity when it starts.

**Fixed: the drain.** It was `safe_to_power_off` during those 2 s, because the gateway reports no lease. In two runs a kill at that verdict lost 1.9 to 2 s.
The stream is now `moving` while the gateway reports a URL of the site that is not `standby` (`TestGatewayDrainWaitsForAnOutputThatMovesToTheSite`). Four reruns waited 2.2 to 2.8 s and lost nothing.

**Open: the count.** `TestFailureOfADrainedGatewayDuringAMoveToTheSiteIsADiscontinuity` is marked as expected to fail.
If the site had no output before, the drain waits for the lease, and a failure is counted.
