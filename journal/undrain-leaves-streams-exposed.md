# Streams stayed exposed after an undrain

Found by CI: both tests that upgrade a released build failed at `node undrain dfw --wait`, with 2 streams that had not recovered their protection after 60 s. The same commit had passed on a slower machine.

- **Cause:** `drain --allow-exposed` moves streams to exposed plans, and the undrain gives each one attempt to move back. A move is refused while it would depend on [unstable links](unstable-links.md). The retry when a link becomes stable was limited to streams on something drained, so these stayed exposed until the next change of capacity or outage. A fast rolling restart makes the links between relays unstable, because the nodes report a restart after its undrain.
- **Fix:** Every stream that lacks something is planned again when a link becomes stable.
- **Test:** `TestUndrainRestoresProtectionOnceLinksAreStable`. On real processes, a loop that restarts only the managers and relays failed with CI's message in 1 of 14 passes before the fix, and in 0 of 22 after it. The upgrade tests now log the streams' state when they fail.
- **Wrong guesses:** A detour that never ends between two builds, and a single unstable link. Neither reproduced it.
- **Cost:** The undrain of a relay that follows other restarts within 10 s can still wait 10 s.
