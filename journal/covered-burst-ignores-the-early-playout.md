# `covered_burst_ms` ignores that a stream with `max_latency_ms` plays early

**Found by** reading, and confirmed in the simulation. At the lowest limit across seven relays, `covered_burst_ms` was 21. Bursts of 19 ms on a nearly full link made messages up to 12 ms late for their playout.
They still arrived within the limit, after at most 39 of 50 ms. The fault is jitter and `late_count`.

**Cause.** The playout [allows for busy nodes](max-latency-omits-hop-time.md): 7 ms, and 1 ms for each hop more than a plan does. On idle nodes it is that much early, and admission counts that time as available for bursts.

**Open.** `TestCoveredBurstIsNotLateAtTheLowestLatency` marks it. Each remedy breaks another promise:

- Subtracting the allowance from `covered_burst_ms` gives less than the promised 20 ms, also for 150 ms from coast to coast, where bursts of 20 ms are not late.
- Adding it to admission raises `min_latency_ms`, so streams that are admitted now would find no plan at a drain.
- Limiting the allowance to the spare time lets busy nodes exceed `max_latency_ms` itself.
