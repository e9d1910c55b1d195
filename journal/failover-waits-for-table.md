# A failover waited for a relay's table

- **Found by** the simulation, combined seed 208. A taker went on air 60 ms after its create. The managers then died, and a gateway on its primary path paused. The taken output paused for 356 ms.
- **Cause.** The backup path was not installed yet. A node leaves an update to its own watch for 500 ms before it fetches it from a neighbour, even while it ignores a detour for lack of that update.
- **Fix.** A detour on an unknown generation makes the node ask its neighbours for their positions, and fetch at once.
- **Wrong guess.** The oracle first excused this gap, because P3 covers a stream only once it is active. The decoder had an active stream until the take, so that exemption is gone.
- **Rejected.** Postponing the cut while the taker has no feed. That covers only a failure before the cut.
- **Test.** Seed 208 in `TestCombinedSeedsThatFoundDefects`.
