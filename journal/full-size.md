# Palomar's peak at full size

## Questions

1. One machine holds a fifth of the peak. Does the network deliver all 152 Gbit/s through the busiest relay's death when each node has about a core?
   If not, is the limit a node's loop, the hosts' stalls or the bundles between them? A prototype took 69 cores for 109 Gbit/s, and sent close to the
   1 Gbit/s that a host carries, so the first cluster has 24 hosts of 8 cores. Two hosts check the scripts before that. (Runs a)
2. With cheaper bundles, on the quietest of 32 hosts, does the engine hold the rate? How much comes from cold memory and slow wake-ups? (Runs b)
3. One loop limits the busiest relays, so do two or four shards hold the rate? (Runs c)
4. Do the later changes of the engine hold it, and does touching memory help more than it stalls the hosts' network? (Runs d to g)
5. With a socket for each shard, do the busiest relays hold the rate on two or four shards, and do the hosts carry a bundle for each lane? (Runs from h, on at most 32 hosts)
6. Does the final build of this release hold the rate, and does the report [trace each long gap](gap-origins.md) to a node? (Runs l)

## Answer

One event loop cannot carry the busiest relays. They must send 9 to 11 Gbit/s, which takes about all of a Zen 5 core and more than a Zen 3 core has, so any steal overloads them (runs a to g).
With their default two or four shards, [which the emulator can now run](emulated-shards.md), the network holds the rate (runs from i2). It delivered at least 99% and lost no reliable message in both runs
on 32 hosts of which none lost a quarter of its time (j2, k3), and in k1 and k2 with more steal. Only j1 and j2 kept every gap below 300 ms.
A host that loses about 60% of its time for seconds still overloads its relays.

The release's final build met only such hosts (l1 to l3): in each run seven or eight lost over a quarter of their time, and the worst 56% to 73%. All three lost reliable messages,
and so did an earlier build on the hosts of l3 (l4). These runs therefore neither confirm nor refute that the final build holds the rate on quieter hosts.

## Runs

The hosts are virtual machines, Zen 5 unless stated, whose traffic goes through tunnels on their own cores. Their speed and the time that their hypervisors withhold change from minute
to minute, so no two runs had the same conditions. [Performance](../docs/operating/performance.md#full-size) has the command. The relay dies at 25 s of 38.
From runs b on, I left out the 2 to 14 hosts with the most steal in a short test beforehand, and from runs h on in the first run. That predicted little. Each build also saved its history after the run, for the traces below.

| Runs | Build | Differences |
| --- | --- | --- |
| a1, a2, a3 | `69e966f` | a3 has a rate scale of 0.5, and so 76 Gbit/s |
| b1 to b7 | That, with records of whole batches | b3 to b7 touch 4 GiB of each host first. b2, b4 and b6 keep idle cores awake with busy loops of the lowest priority. b5 and b6 pin each relay to its own cores |
| c1 to c4 | `0391c06` | c2 has `--shards 2`, and c3 `--shards 4` |
| d1 to d3 | `82f0a81` | Zen 4. d2 and d3 have a rate scale of 0.6, and so 91 Gbit/s. d1 and d2 touch no memory |
| e1 to e6 | `f6fa5be` | Zen 3, and a few Zen 4. e2, e5 and e6 have a rate scale of 0.6, and e4 of 0.8, which is 122 Gbit/s. e3 has `--shards 2` |
| f1 to f4 | `2ba7de5` | f2 and f4 give relays their two send workers back, which the shards had replaced |
| g1 to g3 | `502d382` | |
| h1 to h4 | `2a0507b` | Zen 4. Each shard has its own socket, and the hosts are balanced by the planned load. A relay's cores are its share of that load, so only the busier ones have shards. h3 has `--shards 1` |
| i1 to i5 | `2a0507b` | In i1, i2 and i4 a relay counts on all its host's cores, which became the default. i4 has a shard for each 10 Gbit/s of capacity, and i5 `--shards 1` |
| j1 to j4 | `d44955b` | Zen 3 |
| k0 to k3 | `980fa34` | Zen 3. k0 selected the hosts |
| l0a, l0b | `9547e6c` | Zen 4. They selected the hosts, of 58 in all |
| l1 to l3 | `67295a7` | The final build. Each ran on the 32 hosts with the least steal in the runs before it. In l2 and l4 the busiest relay was `chi`, not `den` |
| l4 | `df109b9` | Without the release's last changes to the engine, on the hosts of l3 and directly after it |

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
| d1 | 22 | 58% | 539 | 70.0 | 93.3 million | 4,755 / 23,234 / 43,857 / 45,604 | 60 |
| d2 | 22 | 38% | 342 | 84.1 | 6.2 million | 166 / 4,986 / 14,466 / 25,655 | 59 |
| d3 | 22 | 42% | 178 | 90.9 | 0 | 191 / 1,392 / 3,564 / 6,015 | 53 |
| e1 | 28 | 11% | 133 | 133.5 | 7.0 million | 256 / 5,058 / 17,651 / 33,236 | 74 |
| e2 | 28 | 12% | 130 | 91.1 | 0 | 64 / 114 / 176 / 264 | 60 |
| e3 | 28 | 18% | 518 | 102.4 | 40.0 million | 629 / 8,601 / 25,777 / 44,987 | 113 |
| e4 | 28 | 35% | 172 | 114.2 | 2.7 million | 238 / 3,956 / 11,991 / 28,018 | 70 |
| e5 | 28 | 39% | 258 | 85.8 | 5.0 million | 136 / 3,984 / 15,058 / 29,708 | 60 |
| e6 | 28 | 19% | 111 | 91.2 | 0 | 72 / 134 / 208 / 289 | 60 |
| f1 | 24 | 31% | 228 | 141.4 | 11.8 million | 127 / 3,946 / 17,288 / 25,632 | 59 |
| f2 | 24 | 28% | 340 | 140.5 | 8.0 million | 192 / 5,448 / 23,075 / 29,562 | 64 |
| f3 | 24 | 32% | 183 | 152.2 | 0 | 112 / 310 / 4,136 / 4,832 | 61 |
| f4 | 24 | 39% | 173 | 146.7 | 0.5 million | 116 / 257 / 5,429 / 6,588 | 60 |
| g1 | 24 | 35% | 225 | 140.9 | 9.7 million | 195 / 5,222 / 23,520 / 38,169 | 60 |
| g2 | 24 | 33% | 166 | 148.7 | 37,319 | 95 / 440 / 5,997 / 6,658 | 59 |
| g3 | 24 | 44% | 255 | 142.3 | 1.6 million | 172 / 2,943 / 13,493 / 16,605 | 61 |
| h1 | 32 | 60% | 1,131 | 105.5 | 72.4 million | 3,241 / 13,039 / 25,952 / 35,718 | 86 |
| h2 | 20 | 31% | 186 | 130.5 | 27.9 million | 437 / 9,935 / 21,413 / 32,585 | 71 |
| h3 | 20 | 29% | 184 | 102.5 | 58.5 million | 418 / 15,497 / 39,920 / 46,092 | 67 |
| h4 | 20 | 30% | 182 | 138.3 | 6.3 million | 145 / 4,965 / 13,776 / 24,656 | 71 |
| i1 | 42 | 50% | 284 | 151.9 | 0 | 88 / 175 / 317 / 520 | 71 |
| i2 | 32 | 45% | 164 | 151.9 | 0 | 78 / 184 / 484 / 712 | 72 |
| i3 | 32 | 45% | 643 | 147.5 | 6.5 million | 78 / 1,840 / 6,592 / 11,360 | 67 |
| i4 | 32 | 43% | 240 | 151.9 | 0 | 102 / 266 / 488 / 1,412 | 76 |
| i5 | 32 | 38% | 497 | 125.6 | 43.6 million | 1,400 / 9,790 / 20,461 / 42,795 | 70 |
| j1 | 46 | 22% | 162 | 151.8 | 0 | 52 / 94 / 144 / 220 | 98 |
| j2 | 32 | 13% | 112 | 151.9 | 0 | 56 / 82 / 119 / 192 | 93 |
| j3 | 32 | 26% | 233 | 149.2 | 1.6 million | 80 / 792 / 7,751 / 9,464 | 90 |
| j4 | 32 | 58% | 212 | 149.2 | 0 | 80 / 939 / 4,203 / 9,808 | 94 |
| k0 | 44 | 50% | 232 | 151.8 | 0 | 62 / 278 / 1,146 / 2,072 | 98 |
| k1 | 32 | 36% | 1,114 | 151.1 | 0 | 58 / 327 / 1,536 / 2,263 | 92 |
| k2 | 32 | 42% | 293 | 150.8 | 0 | 80 / 328 / 1,024 / 2,705 | 88 |
| k3 | 32 | 21% | 179 | 151.7 | 0 | 70 / 228 / 531 / 1,046 | 90 |
| l0a | 44 | 51% | 289 | 150.0 | 9,015 | 176 / 1,044 / 6,161 / 12,160 | 86 |
| l0b | 46 | 50% | 181 | 151.6 | 0 | 66 / 162 / 496 / 984 | 86 |
| l1 | 32 | 73% | 724 | 127.2 | 14.3 million | 84 / 2,505 / 12,446 / 16,198 | 86 |
| l2 | 32 | 60% | 432 | 134.5 | 7.2 million | 249 / 5,267 / 32,415 / 34,712 | 91 |
| l3 | 32 | 56% | 492 | 149.3 | 1.4 million | 191 / 1,220 / 5,627 / 11,981 | 91 |
| l4 | 32 | 55% | 266 | 145.1 | 2.7 million | 122 / 635 / 20,485 / 42,385 | 87 |

## Where the time goes

The limit for the gap at the death is what the simulation gives for nodes that work in no time: 42 ms at `502d382`, and 34 ms at `1d20fcf`. The phases of the failover are in ms, at 50 / 90 / 100% of the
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
| d1 | 121 / 186 / 251 | 1,195 / 9,710 / 24,094 | 0 / 705 / 16,511 | 49 / 12 / 18 / 21 | 16 / 1 / 16 / 67 |
| d2 | 114 / 122 / 267 | 229 / 4,181 / 20,566 | 48 / 1,330 / 11,416 | 45 / 12 / 12 / 31 | 17 / 1 / 10 / 72 |
| d3 | 113 / 127 / 127 | 106 / 315 / 2,509 | 76 / 1,952 / 10,267 | 38 / 11 / 9 / 41 | 16 / 1 / 8 / 75 |
| e1 | 116 / 144 / 144 | 273 / 768 / 16,375 | 6 / 631 / 7,141 | 56 / 14 / 4 / 26 | 22 / 1 / 4 / 73 |
| e2 | 26 / 38 / 38 | 52 / 100 / 293 | 52 / 296 / 584 | 45 / 12 / 3 / 40 | 18 / 1 / 3 / 79 |
| e3 | 79 / 154 / 184 | 207 / 2,752 / 28,039 | 0 / 576 / 13,228 | 114 / 20 / 1 / 0 | 23 / 1 / 14 / 62 |
| e4 | 110 / 139 / 139 | 178 / 463 / 12,536 | 30 / 496 / 8,761 | 55 / 12 / 5 / 28 | 20 / 1 / 5 / 74 |
| e5 | 41 / 232 / 232 | 196 / 3,193 / 17,189 | 51 / 480 / 9,140 | 47 / 10 / 6 / 37 | 17 / 1 / 4 / 77 |
| e6 | 39 / 46 / 46 | 62 / 96 / 277 | 124 / 264 / 585 | 44 / 12 / 4 / 39 | 18 / 1 / 3 / 78 |
| f1 | 32 / 204 / 204 | 176 / 3,359 / 22,309 | 33 / 306 / 5,054 | 44 / 10 / 10 / 37 | 18 / 1 / 9 / 72 |
| f2 | 36 / 69 / 162 | 108 / 2,719 / 20,173 | 56 / 520 / 6,010 | 53 / 11 / 13 / 25 | 18 / 1 / 10 / 70 |
| f3 | 37 / 69 / 69 | 85 / 187 / 1,767 | 43 / 463 / 2,408 | 45 / 10 / 10 / 35 | 19 / 1 / 9 / 71 |
| f4 | 99 / 102 / 111 | 82 / 166 / 392 | 420 / 826 / 992 | 45 / 10 / 11 / 35 | 18 / 1 / 8 / 72 |
| g1 | 40 / 96 / 96 | 115 / 524 / 21,781 | 56 / 448 / 14,217 | 45 / 10 / 11 / 34 | 19 / 1 / 10 / 70 |
| g2 | 45 / 216 / 216 | 83 / 385 / 1,283 | 28 / 438 / 2,011 | 42 / 10 / 8 / 40 | 19 / 1 / 8 / 72 |
| g3 | 30 / 186 / 186 | 98 / 783 / 14,889 | 24 / 536 / 3,914 | 45 / 10 / 11 / 34 | 19 / 1 / 10 / 70 |
| h1 | 34 / 92 / 334 | 749 / 13,832 / 21,066 | 0 / 327 / 5,858 | 74 / 16 / 9 / 9 | 21 / 2 / 14 / 64 |
| h2 | 59 / 133 / 199 | 244 / 2,201 / 25,618 | 101 / 679 / 6,458 | 52 / 17 / 18 / 16 | 20 / 1 / 17 / 61 |
| h3 | 114 / 166 / 186 | 375 / 1,783 / 27,798 | 25 / 544 / 15,063 | 54 / 14 / 16 / 16 | 18 / 1 / 14 / 67 |
| h4 | 54 / 170 / 170 | 170 / 461 / 9,516 | 40 / 320 / 2,748 | 51 / 16 / 16 / 20 | 21 / 1 / 16 / 62 |
| i1 | 37 / 58 / 58 | 75 / 133 / 279 | 58 / 169 / 696 | 57 / 12 / 6 / 27 | 20 / 2 / 4 / 74 |
| i2 | 13 / 18 / 18 | 57 / 188 / 468 | 13 / 181 / 692 | 58 / 13 / 11 / 20 | 20 / 1 / 6 / 73 |
| i3 | 24 / 30 / 30 | 68 / 126 / 313 | 59 / 198 / 660 | 53 / 12 / 9 / 29 | 19 / 1 / 5 / 74 |
| i4 | 24 / 32 / 41 | 93 / 153 / 318 | 84 / 291 / 676 | 58 / 17 / 21 / 6 | 20 / 2 / 10 / 68 |
| i5 | 113 / 185 / 228 | 282 / 3,879 / 25,869 | 0 / 542 / 14,313 | 61 / 10 / 8 / 21 | 19 / 1 / 7 / 73 |
| j1 | 18 / 25 / 25 | 59 / 128 / 308 | 22 / 212 / 632 | 80 / 17 / 3 / 12 | 27 / 2 / 3 / 69 |
| j2 | 19 / 22 / 22 | 52 / 85 / 319 | 13 / 224 / 426 | 70 / 20 / 8 / 11 | 26 / 2 / 7 / 65 |
| j3 | 28 / 31 / 64 | 73 / 133 / 387 | 92 / 289 / 964 | 68 / 18 / 8 / 12 | 26 / 2 / 7 / 65 |
| j4 | 26 / 174 / 174 | 77 / 473 / 2,730 | 12 / 150 / 1,299 | 71 / 20 / 9 / 9 | 26 / 2 / 9 / 62 |
| k0 | 28 / 34 / 34 | 48 / 135 / 1,134 | 31 / 223 / 1,436 | 78 / 19 / 4 / 12 | 27 / 2 / 4 / 67 |
| k1 | 22 / 46 / 73 | 145 / 305 / 1,125 | 48 / 335 / 959 | 68 / 20 / 8 / 12 | 26 / 2 / 8 / 64 |
| k2 | 24 / 53 / 101 | 77 / 144 / 528 | 44 / 218 / 656 | 64 / 20 / 10 / 13 | 26 / 2 / 9 / 64 |
| k3 | 18 / 21 / 21 | 58 / 100 / 365 | 24 / 159 / 402 | 66 / 20 / 9 / 12 | 26 / 2 / 8 / 64 |
| l0a | 32 / 103 / 113 | 102 / 304 / 9,672 | 65 / 415 / 3,062 | 67 / 16 / 6 / 16 | 24 / 2 / 6 / 68 |
| l0b | 21 / 22 / 22 | 75 / 184 / 447 | 59 / 190 / 1,374 | 70 / 16 / 4 / 17 | 24 / 2 / 4 / 71 |
| l1 | 31 / 44 / 191 | 152 / 4,623 / 16,175 | 18 / 364 / 5,425 | 69 / 20 / 10 / 10 | 22 / 2 / 12 / 65 |
| l2 | 40 / 82 / 209 | 160 / 3,960 / 27,934 | 36 / 388 / 7,250 | 72 / 22 / 10 / 6 | 24 / 2 / 15 / 59 |
| l3 | 115 / 250 / 250 | 121 / 530 / 4,598 | 2 / 390 / 5,471 | 69 / 21 / 10 / 9 | 25 / 2 / 13 / 60 |
| l4 | 21 / 46 / 46 | 75 / 241 / 29,248 | 31 / 210 / 17,785 | 67 / 20 / 10 / 10 | 24 / 2 / 11 / 64 |

### Why the last ones were last

For these runs I grouped the gaps above 300 ms by stream and time, and took the highest node of the stream's tree whose whole subtree was dark.

| Runs | Origin of the gaps |
| --- | --- |
| a2, c1 | Two to five saturated relays that shed streams. In a2 that was `chi`, on a host with 28% steal, then `den`, and `mke` after the death. The hosts were 60% idle, and no socket overflowed |
| a3 | One host stopped for 110 ms, which gave gaps of 302 to 486 ms. The others followed the death, and had no stall above 70 ms: 326 streams caught up one after another |
| b4 | One relay at a time shed streams for 1.4 to 2.3 s, `cvg` and then `cle`. Earlier gaps of up to 465 ms followed stalls of one host's network |
| c2 | Everywhere. An emulated relay's first shard reads all datagrams and copies them to the others. Repairs reached 65 Gbit/s |
| d2, d3 | `den`, `chi` and `dfw`. In d3, duplicates and repairs rose after a stall of 178 ms, and 227 streams were replanned before the death |
| e1, e4 | `chi`, `den`, `atl` and `lax` from 8 s on. In e1 their hosts lost at most 4%, no link went down without a fault, and eight relays ran at 0.93 to 0.99 cores |
| e2, e6 | None. Their violations are all latencies more than 300 ms above the lowest |
| f3 | Relays near `sea` at first, and later `cle`, which shed streams for up to 4.8 s |
| g1 to g3 | `den` on a host with 34% steal; `den` for 6 s after the death, and `rdu` at the end; `orl` and `tpa` on hosts with 25% and 44% |
| h2 to h4 | One loop sent only 5.8 Gbit/s on these hosts. With two shards `chi` sent 10.3 on 1.6 cores, and the gaps began at relays that had one loop on a host with 23% to 30% steal, such as `nyc` and `was` |
| i1, i2 | Stalls of 80 to 280 ms, and `orl` and `cvg` on hosts that lost up to 54% |
| i3 | `mke` after the death, with one shard |
| j1, j2 | None. j2 broke P2 at two receivers, whose latency rose by 304 and 326 ms |
| j3, j4 | `was` after the death, while one host lost 60% for the last 10 s. In j4 a host lost 58% throughout |
| k1 | `slc` and `bil`, which carry detours around the dead `den`, on a host with 36% steal. Bundles to that host once took 1.1 s |
| k2 | `mci`, `oma` and `dsm` on hosts that lost up to 64% of a second, and after the death `abq` on one with 31% steal |
| k3 | None before 30 s. Then `sfo` and `smf`, whose two hosts lost over 50% for some seconds, and `was` and `atl`, which I did not trace |

From runs l on, the report [traces each gap](gap-origins.md) above 300 ms. A traced gap has the cause `stall` or `overload`. The steal is that of the node's host in the worst second from the first of its gaps to the last.

| Run | Long gaps | Traced | Of those, at over 25% steal | Most frequent nodes, with their gaps and steal |
| --- | --- | --- | --- | --- |
| l0a | 17,447 | 17,291 | 16,369 | `atl` 10,939 at 61%, `alb` 2,264 at 78% |
| l0b | 434 | 433 | 341 | `stl` 169 and `mem` 153 at 63%, `lit` 92 at 8% |
| l1 | 21,404 | 20,790 | 20,766 | `abq` 9,211, `abq-2` 3,703 and `tus` 3,460, all at 86% |
| l2 | 39,082 | 37,871 | 37,738 | `nyc` 11,191 and `nyc-1` 5,534 at 71%, `dtw` 6,807 and `cmh` 4,344 at 72% |
| l3 | 18,255 | 18,135 | 17,976 | `sfo` 5,493 at 65%, `den` 2,435 at 64%, `phl` 2,365 at 69% |
| l4 | 16,562 | 16,219 | 16,086 | `sfo` 10,306 at 63%, `smf` 2,583 at 52% |

So 0.7% to 3.1% of the gaps in l1 to l3 remain untraced: no one node on their known paths stalled for half of them. They last up to 21 s.
A gap that outlasts its stall, or a path that no listing showed, would look like that. I did not examine them.

In runs g, the report gave 1% to 3% of the long gaps the cause `stall`, 68% to 89% `overload`, 7% to 26% `failure` and 3% to 4% `unknown`.

In runs a and b the send workers raised a relay to only 1.0 to 1.3 cores, probably because waking a halted virtual core takes long:
their threads waited for 0.2 to 1.0 cores while five were idle. Stalls start detours, whose duplicates grew to 10% of all link traffic even in runs that delivered everything. That is enough to saturate a relay for good.
Repeated stalls also make links unstable, which is probably why the managers replan: up to 365 of the 400 streams had a new generation before the death.

## What stands in the way

- The hosts. In the five clusters from runs h on, 4% to 40% of them lost over a fifth of their time, and which ones changes within minutes. A relay with two shards on Zen 3 has a third of its time to spare, so it falls behind at 60% steal.
- Selecting hosts does not avoid that. The 32 of l1 had lost at most 6% each in l0b, and one of them then lost 73%.
- More shards do not pay (i4): twice the lanes make smaller batches and 38,000 bundles a second, the relays wait twice as long for a core, and the gaps are no shorter.
- A relay chooses its shard count once, from its links' capacity, which says little about its load: `chi` and `den` send the most and have two shards, `smf` sends half as much and has four.

## Simulation

`TestBusiestRelayDiesAtFullRate` plays all streams on nodes that need no CPU time. Its stalls follow the gateways' loops in b5, the noisiest of four runs that I counted: 5.2 a second of 5 to 10 ms, 1.2 of up to 20 ms, 0.2 of up
to 50 ms and 0.006 above. [Performance](../docs/operating/performance.md#full-size) has the results. A first version ran for 4 s, and I stopped it at 63 GiB, because every late relay then kept 3.5 s of its logs.

## What the emulator got wrong

| Fault | Evidence | Change |
| --- | --- | --- |
| Bundling cost a lock, a clock reading and five lookups for each datagram | 16% of the busiest relays' samples, without the sends | One record for each batch: 7%. `BenchmarkSendToAnotherHost` went from 435 and 505 ns to 212 and 256 |
| No memory was touched on several hosts | Cold huge pages took 2.5 s for each GiB on 18 of 24 hosts, and 0.3 to 0.4 cores of each relay while the load rose | Each host touches memory before its nodes start |
| The touched memory was freed as the free memory fell, which it also does while the kernel reports free pages. That caused further reports | Some hosts' networks stalled for 100 to 140 ms every 2 s in runs b4, b7 and c1. In a test on four hosts that had just freed memory, 239 to 607 MiB were freed in excess | It is freed as the processes' memory grows: none in excess on four other hosts |
| A gap of 20 s had the cause `stall` | Stalls of 5 to 30 ms cover all of the time on a long path with a saturated relay | The three longest must cover half. Otherwise the cause is `overload` |
| A host's rate was three times too high | It summed a tunnel and the two interfaces below it | Only the interface with the host's address counts |
| The hosts were measured one after another | By reading the code | All at once |

The placement by capacity needed no change for the peak: the hosts' nodes took 1.3 to 3.9 cores. The busiest host sent 1.3 Gbit/s in 14,000 packets a second, and no tunnel's queue dropped any in runs c.

Busy loops that keep idle cores awake lowered the reported steal to 5%, but raised the wait for a core from 13% to 21%. Pinning showed no effect beyond the noise. Both were dropped.
Touching memory stayed: d3 lost nothing where d2 lost 6.2 million, and three of b3 to b7 lost nothing where neither b1 nor b2 did so. The noise could explain either.
