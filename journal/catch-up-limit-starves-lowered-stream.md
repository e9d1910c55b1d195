# The limit on catch-up starved a stream whose rate had been lowered

**Found by** the simulation: in wide schedules 2383 and 4220, messages exceeded the latency limit. [The limit at an overloaded node's neighbours](lasting-overload-hurts-too-many-streams.md) caused it.

**Cause.** A burst was draining at the old generation's rate, on a detour around a slow relay. The new generation used the same link, so the
branch had only the lower rate as its guarantee, and could borrow only 40% of that.

**Fix.** A branch may also borrow the difference between its highest subscription and its guarantee.

**Test.** Seeds 2383 and 4220 in `TestWideSeedsThatFoundDefects`.
