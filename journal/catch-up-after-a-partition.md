# The backlog after a partition

**Problem.** Nine links of an 18-relay network were cut for 5 s. In the simulation, gaps of over 1 s followed the repair, also at receivers that had never been cut off.
The source keeps 10 s, so each cut-off receiver fetches its backlog over links that have little idle capacity.

| Cause | Fix | Gaps over 300 ms after the repair |
| --- | --- | --- |
| Only a gateway that had lost every link marked its requests as a catch-up, which waits behind new packets | Any outage longer than a relay's cache counts, and relays pass that on | 17, up to 2.8 s |
| One old repair of a single packet counted as "new packets are late", which put the whole backlog first | Only the new packets count | 17, up to 2.9 s, and none at a receiver that had kept its path |
| The short end of a backlog overtook its start, so no receiver could deliver in order | The two take turns | 0 |

Each row includes those above it. With the last two fixes alone, five gaps remained, up to 0.76 s.

On real processes, connected receivers of streams below 1 Mbit/s still fell up to 3 s behind. One deferred packet in 100 ms exceeds such a stream's headroom, so the new
packets became late, and then the backlog went first. That packet now waits 600 ms while new ones are over 50 ms late.

## A catch-up apart from the live stream

Those fixes held on a quiet host. On real processes, `partition-5s` still had gaps of 1.2 and 2.0 s long after the repair, and a receiver that had never been cut off fell 1.8 s behind.
Half of all repairs were duplicates. The simulation showed none of that until each node stopped for 4 to 34 ms about three times a second, which started 8,000 short detours.

Each such detour began at the node's position, which was the start of its backlog. So it fetched all five seconds again, often as an urgent repair, and no frame could cancel that.

These are runs of that workload in the simulation, with and without managers. Each row includes those above it.

| Change | Duplicates, MB | Runs with a later gap over 300 ms | Receivers that lost expired packets, per run |
| --- | --- | --- | --- |
| Before. In 7 of 8 runs, a receiver that had kept its path fell 0.4 to 3 s behind | 131 to 165 | 8 of 8, up to 1.3 s | 0 |
| Positions ignore a catch-up; it has its own queue; the gateway requests an eighth at a time from one parent | 19 to 24 | 1 of 4, 0.6 s | 3 to 8 |
| It goes first where all receivers behind a link are catching up | 29 to 33 | 2 of 4, up to 1.8 s | 0 |
| It gets what late new packets leave, and stays first once it has made them late | 30 to 34 | 2 of 4, up to 0.39 s | 0 |
| Later holes join it, markers without packets count as an outage, and a slow parent is helped by the others | 29 to 35 | 0 of 4 | 0 |

The duplicates had hidden the loss in the second row, because the detours added their capacity. The last row also ended seeds 5 and 71 of `TestOverlappingFailures`.
Without its third part, seed 122 lost 239 messages although its second parent had idle capacity.

- **Rejected: cancelling stale repairs with positions.** A relay knows only the positions that its children have happened to send, so it could not pass a cancellation on. A window bounds the waste at every hop without a new frame.
- **Deleted:** a gateway that had lost its primary parent asked for its backlog as an urgent repair. That dates from a retention of 2 s, and delayed the other receivers in seed 71.

`TestCatchUpAfterAPartitionNeitherPausesNorDelaysOthers` fails in two of four seeds without these changes.

## Open

- While a link's new packets are late and gain nothing, a shared catch-up gets one packet in 600 ms. Overload seed 1175 then has a gap of 1.2 s, which it did not have before these changes.
  `TestCatchUpAdvancesOnALinkWhoseNewPacketsAreLate` requires it to pass. That seed no longer has the gap, nor has any from 581 to 1,380; no fix is confirmed.
- A relay that forwards nothing still forwards markers, so a graft behind it stays although it carries no packet (seed 1). It holds idle capacity until the fault ends.
- After an outage beyond the source's retention, a relay waits until each of its parents has reported the packets expired. One that has only a standby feed never does, which cost 4 s.

## Real processes

Twelve workloads on 18 relays and 20 sites with 30 streams, on four cores, one run each. This is the longest gap of a receiver that had a path, in ms.
The build had the first three fixes, and starved a backlog entirely while new packets were late.

| Workload | Managers dead | Alive |
| --- | --- | --- |
| A flapping core link, and a dead relay | 186 | 190 |
| A relay's links pass only hellos | 228 | 203 |
| A relay loses its backbone links | 291 | 262 |
| Two adjacent relays | 212 | 272 |
| A second relay after 0.2 s | 274 | 396 |
| A second relay after 10 s | 303 | 144 |
| A region of three relays | 319 | 5,534, with 1,012 messages lost just after a replan. Three other runs had 348 to 541 |
| A region of five relays | 445 | 396 |
| A site cut off for 5 s | 531 | 250 |
| A partition for 5 s | 1,324, which breaks P5. Another run had 268 | 613. Another run had 3,818 |
| Four relays in cascade | 593 | 4,839; no path had room for one receiver |
| Restarts in batches of three | 2,631; no room for seven | 2,941; no room for four |

No other run lost a message of a connected receiver.

The probable cause of that loss was a relay that had only a bypass generation, and refused a graft. With that fixed and the 600 ms interval, the region had
325, 646 and 1,138 ms, and the partition 756 ms without managers and 1,447 ms with them. None lost a message, and the two above 1 s break P5.

## Exemptions that were removed

For a while the emulator's checker waived P3 during a catch-up and beside a blackhole, and gave a gateway that had been cut off one more second under P5.
An independent review found them looser than the promises, so they are gone. The runs in this entry were judged with some of them and have not been repeated.

## The workloads under the strict checker

All twelve ran with and without managers, on four cores of a busy host. [Restoration](../docs/internals/restoration.md) has the gaps of the last series.

| Build | Runs that broke a promise |
| --- | --- |
| `9313eee` | 2 of 24: both partitions, with gaps of 1,208 and 1,969 ms |
| `6713620`, with the new catch-up | 4 of 22. A relay's links that pass only hellos: 332 ms. Restarts in batches: 1,429 ms. A second relay after 0.2 s left two receivers 2.6 s behind. The fourth had a host stall of 767 ms before any failure |
| `56c02b6` | 2 of 24. Hellos only: 378 ms. The partition with managers: 1,013 ms at two receivers, a second after the repair |

The six partitions with the new catch-up had 257, 316, 261, 373, 1,013 and 253 ms. None of these failures is traced.
Both of those with hellos had managers, and the host took 0.45 and 1 s to apply cuts that were due together. A run that took 0.44 s passed.
