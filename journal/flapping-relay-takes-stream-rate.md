# A flapping relay's repairs delayed the live stream

**Found by** the simulation: in wide schedule 507, messages were 620 ms late while a relay stopped and ran in turn. It appeared when
[the limit on catch-up](lasting-overload-hurts-too-many-streams.md) took away the idle capacity that had hidden it.

**Cause.** The relay's children had long left it. Each time its links returned, it asked again for a hole that was 2 s old. Its parent fetched
that from the source, at the stream's own rate and ahead of the live packets.

**Fix.** A relay without subscribers leaves its holes until a child asks for them.

**Test.** Seed 507 in `TestWideSeedsThatFoundDefects`.
