# A standby adopted the latency of a holder that had restarted

- **Found by** the combined schedules with output changes, in seed 1169, as a gap of 1.2 s at a take. The take had no part in it.
- **Cause.** During a gradual rise of `latency_ms`, the holder restarted within the lease's timeout. Its new buffer had the final latency, and its first claim carried that. The standby still took it for the holder, adopted that latency and then took over.
- **Fix.** A standby adopts a latency only from a claim in the current term.
- **Test.** Seed 1169 in `TestOutputSeedsThatFoundDefects`.
