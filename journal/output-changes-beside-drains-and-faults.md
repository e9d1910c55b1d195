# A move or a take that coincides with a drain or a gateway's fault

**Open.** The simulation found these in output seeds 1 to 2000 and 20001 to 21500, 4,000 combined seeds and 400 transfer seeds. `TestOutputSeedsWithAnOpenDefect` marks the first seed of each row.

| Seed | Trigger | Symptom | Cause, from reading |
| --- | --- | --- | --- |
| Output 600, 20060, 20561, 21066, 21347 | A URL moves between the key of a drained standby and the site's | Up to 80 ms are lost, or a message repeats | It never gets the lease, so both gateways change the key at their own timeout |
| Output 593, 20898, 21226, 21357 | The URL of a holder that cannot send moves to the site's key | 50 to 80 ms repeat | It sends under its own key until it has the update. Its query does not arrive, so the partner starts at its last claim |
| Output 21119, 20709, 21360 | The URL of a slow gateway moves to the site's key | Up to 1.9 s repeat at the move's timeout | Not traced |
| Output 1249 | The site's only URL moves to a gateway that is paused for 2.7 s | 160 ms repeat, 1.5 s later | The partner's lease has ended at its timeout, so no claim has its progress |
| Combined 41881 | A pair gets its outputs back while its first gateway has a backlog | They start 1 s late, and lose nothing | Probably the wait for the first claim of a new lease |

**Rejected.** A drained standby could take the lease for the move, which would make seed 600 exact. But all the site's outputs would then pass to a gateway
that was safe to power off, and their SRT decoders would reconnect twice.

**Fixed.** See [drain-interrupts-a-move](drain-interrupts-a-move.md), [moved-url-skips-the-holders-lead](moved-url-skips-the-holders-lead.md) and [take-cuts-early-after-a-pause](take-cuts-early-after-a-pause.md).

These seeds fail although the gateways act as the manual says. The expectations are unchanged.

| Seed | What happens | What the schedule or the oracle lacks |
| --- | --- | --- |
| Output 1711, 612, 21322 | The second taker of a chain has the output for 1 s, while its only source gateway has failed | `checkGaps` excuses a fault of the programme before or after a gap, and not of a taker between them |
| Combined 31751 | A victim returns before its displacer is deleted, because an update has removed the receiver at which they conflict | `runPreemption` ends the blackout only at the deletion |
| Transfer 234 | A URL moves to a gateway 160 ms after its links have returned. It starts 340 ms late, and loses nothing | `runKeyTransfer` compares the move with the fault's `EndAt`, without the oracle's `catchUpTime` |

Of the first 10,000 combined seeds, only 3352 fails at `4726567`, and it passed at `0c6edeb`. By its log it is like 31751: the victim returns early, after an update has removed a receiver that it shares with its displacer.
