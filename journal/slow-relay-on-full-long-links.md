# A relay that mostly stops, on full and long links

Two wide schedules have a relay that stops for just over the detection time, again and again, where links have no idle capacity and cross 53 ms.

| Seed | The relay | Symptom | State |
| --- | --- | --- | --- |
| 4857 | Stops for 108 of every 152 ms | A gap of 384 ms | It passes since `02418bd` |
| 2445, with `-features full-links,long-links,duty-cycle` | Stops for 105 of every 123 ms | A stream exceeds its limit of 1.5 s of latency, 1.8 s after the fault has ended. The highest latency of any stream is 2.07 s, and was 1.48 s at `e7b4f00` | It passes since `5d5a15d` |

- **4857.** `02418bd` changed both the plans and the ranks of standby feeds. With the earlier planner, and so the same plan and fault, the gap is 88 ms, so the ranks ended it.
  I did not find out how equal ranks caused it. The fault at each of the six relays, in 12 phases, gave at most 100 ms. The seed is in `TestWideSeedsThatFoundDefects`.
- **2445** is the only failure in about 1,370 schedules with these three features.
  It fails just before `5d5a15d`, which [changed the order of repairs](catch-up-after-a-partition.md), and with that commit and the same plans the highest latency is 134 ms.
  Its marker tolerated a pass, so nobody noticed. The seed is in `TestWideSeedsThatFoundDefects`.
