# A move or a take that coincides with a drain or a gateway's fault

What this entry leaves open has since been fixed: see [one owner for each output](output-ownership.md).

**Open.** The simulation found these in output seeds 1 to 2000, 20001 to 21500 and 30001 to 32000, transfer seeds 1 to 800 and the combined seeds. `TestOutputSeedsWithAnOpenDefect` marks the first seed of each row, with two exceptions:
`TestHolderThatIsCutOffDuringAMoveToItsPartnerRepeatsNothing` has 30022, and a test of the gateway stands for 176.

| Seed | Trigger | Symptom | Cause, from reading |
| --- | --- | --- | --- |
| Output 593, 20898, 21226, 21357, 31688 | The URL of a holder that cannot send moves to the site's key | 50 to 80 ms repeat | It sends under its own key until it has the update. Its query does not arrive, so the partner starts at its last claim |
| Output 21347 | A URL moves between the site's key and a drained standby's while the pair's link is down | The time between their tables repeats or is lost | The [notice](move-without-the-lease-lost-messages.md) does not arrive, so each gateway changes the key at its own timeout |
| Output 30022 | The site's URL moves to the standby's key just as the holder is cut off for 0.9 s | The former holder sends 60 ms again, 2 s late | Not traced |
| Output 1249, 30991 | The site's only URL moves to a gateway that is paused or cannot receive for over 2 s | 0.16 to 1.9 s repeat, after a pause of over 1 s | The partner's lease has ended at its timeout, so no claim has its progress |
| Transfer 146, 166, 253, 597, 655, 661, 694, 759 | A URL moves to the other gateway's key, and the first gets the update more than one latency late | That excess repeats | See [move-between-two-gateway-keys](move-between-two-gateway-keys.md) |
| Transfer 176, 454 | The same, and the second gateway is late | That excess is lost | The same |
| Combined 41881 | A pair gets its outputs back while its first gateway has a backlog | They start 1 s late, and lose nothing | Probably the wait for the first claim of a new lease |

**Fixed.** See [drain-interrupts-a-move](drain-interrupts-a-move.md), [moved-url-skips-the-holders-lead](moved-url-skips-the-holders-lead.md), [take-cuts-early-after-a-pause](take-cuts-early-after-a-pause.md),
[move-without-the-lease-lost-messages](move-without-the-lease-lost-messages.md) and [transfer-ended-before-the-source-had-the-update](transfer-ended-before-the-source-had-the-update.md).

## Expectations that were wrong

These seeds failed although the gateways acted as the manual says. Each is now a test, and `TestCheckRecord` has cases that break the oracle's new rules.

| Seed | What happens | The expectation now |
| --- | --- | --- |
| Output 1711, 612, 20886, 21322 | A taker of a chain has the output while its only source gateway has failed. A silent taker keeps its outputs | `checkGaps` deducts only the time that lies in both the take and the fault. The limit of 300 ms applies to the rest of the pause |
| Combined 3352, 31751 | A victim returns before its displacer is deleted, because an update has removed the receiver at which they conflict | Its blackout ends when the leader shows it as restored and without that receiver, and its messages are required from then on. An early return with the receiver is still forbidden |
| Transfer 234 | A URL moves to a gateway 160 ms after its links have returned. It starts 340 ms late, within the 2 s of I11 | The oracle knows the move. A gateway's fault excuses only the messages on its own side of it. Before, the schedule chose one gateway for the whole run |
