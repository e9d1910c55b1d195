# A revoked source gateway left false exposures

Found by a tester of the core promises. A source at a pair was revoked, and its backup source at another site carried the stream.
`exposed_failures` listed the source's partner, and every later `undrain --wait` timed out.

- **Cause:** The exposure was also traced in the plan of the dead source, whose partner counted as a root.
- **Fix:** A plan without a live origin exposes nothing.
- **Test:** `TestRevokedSourceAtAPairExposesNothing`.
