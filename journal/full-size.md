# Palomar's peak at full size

## Questions

1. One machine holds a fifth of the peak. Does the network deliver all 152 Gbit/s through the busiest relay's death when each node has about a core?
   If not, is the limit a node's loop, the hosts' stalls or the bundles between them? A prototype took 69 cores for 109 Gbit/s, and sent close to the
   1 Gbit/s that a host carries, so the first cluster has 24 hosts of 8 cores. Two hosts check the scripts before that. (Runs a)
2. With cheaper bundles, on the quietest of 32 hosts, does the engine hold the rate? How much comes from cold memory and slow wake-ups? (Runs b)
3. One loop limits the busiest relays, so do two or four shards hold the rate? (Runs c)
4. Do the later changes of the engine hold it, and does touching memory help more than it stalls the hosts' network? (Runs from d)

## Runs

The hosts are Zen 5 virtual machines whose traffic goes through tunnels on their own cores. Their speed and the time that their hypervisors withhold change from minute
to minute, so no two runs had the same conditions. [Performance](../docs/performance.md#full-size) has the command. The relay dies at 25 s of 38.

| Runs | Build | Differences |
| --- | --- | --- |
| a1, a2, a3 | `69e966f` | a3 has a rate scale of 0.5, and so 76 Gbit/s |
| b1 to b7 | That, with records of whole batches | b3 to b7 touch 4 GiB of each host first. b2, b4 and b6 keep idle cores awake with busy loops of the lowest priority. b5 and b6 pin each relay to its own cores |
| c1 to c4 | `0391c06` | c2 has `--shards 2`, and c3 `--shards 4` |

Steal is that of the worst host over the run. A stall is a late loop or a late bundle. The gaps are each receiver's longest, at 50 / 90 / 99 / 100% of 17,176.

| Run | Hosts | Steal | Longest stall, ms | Delivered, Gbit/s | Reliable messages lost | Gaps, ms | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a1 | 24 | 44% | 230 | 129.1 | 11.7 million | 284 / 5,294 / 13,773 / 18,657 | 71 |
| a2 | 24 | 32% | 216 | 136.9 | 11.1 million | 247 / 2,897 / 11,007 / 20,208 | 74 |
| a3 | 24 | 47% | 112 | 76.0 | 0 | 74 / 134 / 348 / 751 | 44 |
| b1 | 22 | 39% | 188 | 146.1 | 4.0 million | 156 / 2,432 / 10,663 / 17,866 | 64 |
| b2 | 22 | 19% | 337 | 129.3 | 23.2 million | 650 / 4,706 / 23,411 / 34,829 | 64 |
| b3 | 22 | 32% | 215 | 131.4 | 23.1 million | 580 / 6,920 / 15,035 / 23,953 | 64 |
| b4 | 22 | 10% | 212 | 151.4 | 0 | 127 / 374 / 1,730 / 2,338 | 57 |
| b5 | 22 | 39% | 194 | 149.3 | 0 | 182 / 704 / 5,172 / 8,248 | 63 |
| b6 | 22 | 24% | 904 | 133.5 | 27.8 million | 552 / 5,653 / 17,929 / 24,778 | 61 |
| b7 | 22 | 37% | 236 | 150.5 | 0 | 303 / 1,415 / 2,974 / 4,587 | 64 |
| c1 | 26 | 23% | 216 | 142.8 | 6.6 million | 254 / 2,173 / 12,136 / 17,932 | 69 |
| c2 | 26 | 44% | 457 | 104.4 | 74.7 million | 931 / 9,599 / 28,808 / 45,817 | 96 |
| c3 | 26 | 47% | 447 | 96.3 | 61.6 million | 816 / 10,119 / 34,992 / 52,608 | 111 |
| c4 | 26 | 34% | 221 | 132.0 | 27.2 million | 318 / 8,431 / 19,864 / 30,711 | 69 |

## Where the time goes

The limit for the gap is what the simulation gives for nodes that work in no time, below. The phases of the failover are in ms, at 50 / 90 / 100% of the
receivers behind the dead relay. The nodes' time is in percent of a core at the highest demand: computing / sending / waiting for a core / idle.

| Run | Detect | Subscribe | Replay | Relays | Gateways |
| --- | --- | --- | --- | --- | --- |
| a1 | 79 / 218 / 218 | 128 / 917 / 15,453 | 24 / 527 / 3,238 | 62 / 11 / 13 / 16 | 18 / 1 / 12 / 69 |
| a2 | 109 / 126 / 126 | 233 / 719 / 15,415 | 0 / 458 / 6,084 | 68 / 11 / 11 / 13 | 19 / 1 / 11 / 70 |
| a3 | 26 / 36 / 39 | 61 / 200 / 460 | 86 / 396 / 1,223 | 34 / 8 / 7 / 51 | 13 / 1 / 5 / 82 |
| b1 | 114 / 122 / 176 | 143 / 2,627 / 16,712 | 271 / 813 / 7,033 | 51 / 11 / 13 / 26 | 18 / 1 / 11 / 70 |
| b2 | 119 / 132 / 139 | 292 / 4,761 / 21,420 | 0 / 867 / 9,715 | 55 / 12 / 21 / 12 | 16 / 1 / 14 / 69 |
| b3 | 116 / 190 / 190 | 357 / 3,908 / 20,874 | 2 / 949 / 5,526 | 52 / 11 / 17 / 21 | 18 / 1 / 13 / 68 |
| b4 | 49 / 120 / 120 | 98 / 216 / 535 | 96 / 497 / 1,312 | 44 / 12 / 21 / 24 | 17 / 1 / 13 / 70 |
| b5 | 36 / 54 / 54 | 91 / 360 / 1,972 | 44 / 217 / 1,883 | 50 / 12 / 14 / 24 | 17 / 1 / 32 / 50 |
| b6 | 112 / 180 / 180 | 152 / 909 / 24,040 | 272 / 696 / 3,789 | 52 / 11 / 16 / 22 | 16 / 1 / 27 / 56 |
| b7 | 28 / 96 / 119 | 92 / 238 / 4,577 | 64 / 287 / 2,568 | 50 / 12 / 16 / 24 | 19 / 1 / 12 / 68 |
| c1 | 111 / 146 / 188 | 204 / 1,199 / 14,892 | 56 / 823 / 3,703 | 56 / 10 / 8 / 26 | 20 / 1 / 6 / 73 |
| c2 | 112 / 274 / 341 | 255 / 6,505 / 24,130 | 0 / 624 / 11,736 | 101 / 14 / 4 / 2 | 19 / 1 / 12 / 68 |
| c3 | 103 / 156 / 164 | 311 / 3,794 / 17,968 | 0 / 525 / 16,609 | 119 / 22 / 1 / 0 | 18 / 1 / 13 / 68 |
| c4 | 38 / 108 / 108 | 223 / 2,887 / 26,042 | 4 / 524 / 6,475 | 58 / 10 / 9 / 24 | 20 / 1 / 7 / 72 |

### Why the last ones were last

I grouped the gaps above 300 ms by stream and time, and took the highest node of the stream's tree whose whole subtree was dark.

| Runs | Origin of the gaps |
| --- | --- |
| a1, a2, b1 to b3, b6, c1, c4 | I traced a2 and c1: two to five saturated relays that shed streams. In a2 that was `chi`, on a host with 28% steal, then `den`, and `mke` after the death. The hosts were 60% idle, and no socket overflowed |
| a3 | One host stopped for 110 ms, which gave gaps of 302 to 486 ms. The others followed the death, and had no stall above 70 ms: 326 streams caught up one after another |
| b4, b5, b7 | I traced b4: one relay at a time shed streams for 1.4 to 2.3 s, `cvg` and then `cle`. Earlier gaps of up to 465 ms followed stalls of one host's network |
| c2, c3 | Everywhere. An emulated relay's first shard reads all datagrams and copies them to the others. Repairs reached 65 Gbit/s |

The busiest relays send 9 to 11 Gbit/s on 1.0 to 1.1 cores, so they have no slack. Their send workers add almost nothing, because waking a halted virtual core takes long:
their threads waited for 0.2 to 1.0 cores while five were idle. Stalls start detours, whose duplicates grew to 10% of all link traffic even in runs that delivered everything. That is enough to saturate a relay for good.

## What the emulator got wrong

| Fault | Evidence | Change |
| --- | --- | --- |
| Bundling cost a lock, a clock reading and five lookups for each datagram | 16% of the busiest relays' samples, without the sends | One record for each batch: 7%. `BenchmarkSendToAnotherHost` went from 435 and 505 ns to 212 and 256 |
| No memory was touched on several hosts | Cold huge pages took 2.5 s for each GiB on 18 of 24 hosts, and 0.3 to 0.4 cores of each relay while the load rose | Each host touches memory before its nodes start |
| The touched memory was freed as the free memory fell, which it also does while the kernel reports free pages. That caused further reports | Some hosts' networks stalled for 100 to 140 ms every 2 s in runs b4, b7 and c1. In a test on four hosts that had just freed memory, 239 to 607 MiB were freed in excess | It is freed as the processes' memory grows: none in excess on four other hosts |
| A gap of 20 s had the cause `stall` | Stalls of 5 to 30 ms cover all of the time on a long path with a saturated relay | The three longest must cover half. Otherwise the cause is `overload` |
| A host's rate was three times too high | It summed a tunnel and the two interfaces below it | Only the interface with the host's address counts |
| The hosts were measured one after another | By reading the code | All at once |

The placement needed no change: the hosts' nodes took 1.3 to 3.9 cores. The busiest host sent 1.3 Gbit/s in 14,000 packets a second, and no tunnel's queue dropped any in runs c.

Busy loops that keep idle cores awake lowered the reported steal to 5%, but raised the wait for a core from 13% to 21%. Pinning showed no effect beyond the noise. Both were dropped.
