# Palomar on several hosts

## Question

Palomar's full-rate peak, 232 Gbit/s over all links, is several times what one 32-core machine
holds (`--rate-scale` 0.1 to 0.2). On how few machines does it hold, or is the network between them
the limit?

## Answer

[Later runs](full-size.md) compress the traffic between the hosts, and reach the full rate. Without that:

The network was the limit, so the number of machines is still unknown. Six 8-core machines held less
than one 32-core machine: the peak passed once in two runs at 0.01, and never above that. I added no
machines and did not try scale 1.

All runs are at `ec06507`, on AMD EPYC virtual machines with an MTU of 60,000 and socket buffer limits of
32 MiB. Their traffic goes through tunnels that use their own cores, and speeds vary between machines and runs.

## The network without Treecast

UDP in one direction for 3 s, on three pairs of machines at once:

| Offered | Received by each pair, Gbit/s | Sender's cores | Receiver's cores |
| --- | --- | --- | --- |
| 1 Gbit/s, 1,400 bytes | 1.00, 1.00, 0.38 | 0.7 to 0.9 | 0.6 to 1.0 |
| 3 Gbit/s, 1,400 bytes in batches of 40 | 1.48, 1.85, 0.76 | 1.1 to 1.5 | 0.8 to 1.6 |
| 9 to 10 Gbit/s, the same batches | 1.30, 1.99, 0.73 | 1.9 to 2.0 | 0.7 to 1.5 |
| 20 Gbit/s, 56,000 bytes | 1.40, 2.00, 1.39 | 1.0 to 1.6 | 0.7 to 1.0 |

With every machine sending 1,000-byte datagrams to the five others, 0.4 Gbit/s each arrived without loss.
At 0.8 Gbit/s, 1 to 5% was lost and round trips reached 784 ms. They are 1 to 3 ms when idle.

## Runs

Each row is one run of `emulate --hosts` with `palomar-peak.jsonl`, unless it says otherwise. Cores are
those of relays and gateways. In a failed run, the link rate is not useful throughput.

| Hosts | Scale and workload | Violations | False failovers | Longest gap, ms | Links, Gbit/s | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 0.1 | 298,592 | 1,710 | 54,715 | 7.9 | 15.5 |
| 6 | 0.2 | 478,359 | 1,734 | 65,756 | 8.8 | 16.2 |
| 6 | 0.02 | 299,672 | 1,305 | 26,704 | 3.8 | 14.1 |
| 6 | 0.02 | 275,108 | 1,294 | 54,513 | 4.4 | 14.6 |
| 3 | 0.02 | 365,165 | 711 | 26,535 | 4.4 | 12.7 |
| 2 | 0.02, CPU at 94% | 538,244 | 1,365 | 24,030 | 5.0 | 11.4 |
| 1 | 0.02, CPU at 100% | 327,345 | 3,225 | 44,848 | 1.5 | 6.9 |
| 6 | 1, `small-peak.jsonl` | 0 | 36 | 282 | 1.1 | 1.8 |
| 6 | 0.1, first 20 streams | 12,119 | 1,347 | 16,841 | 1.6 | 8.0 |
| 6 | The same, created from 3 s to 13 s | 2,725 | 1,269 | 14,660 | 1.8 | 8.0 |

## Touching memory stalls the network

My first guess was bandwidth alone. But in the last row links went down at 1 s, before any stream existed, and
after about 30 s the same run had no gap above 85 ms. A separate UDP echo saw round trips of up to 462 ms
between hosts, and at most 9 ms over loopback.

`emulate` touches and frees several GiB before it starts the nodes. Without Treecast, touching and freeing
8 GiB on one machine of a pair raised the echo's 99th percentile from 4 to 6 ms to 111 to 159 ms for 30 s, on
both pairs that I tried. A third pair stayed at 6 ms or less. The guests have free page reporting enabled, so the
likely cause is the hypervisor reclaiming those pages. I did not confirm that.

These runs used a build that calls `prefault.TouchMemory(0)`, on six hosts that had been idle for 20 s or more:

| Scale and workload | Violations | False failovers | Longest gap, ms | Links, Gbit/s | Cores | Most sent by a host, Gbit/s |
| --- | --- | --- | --- | --- | --- | --- |
| 1, `small-peak.jsonl` | 0 | 0 | 106 | 1.0 | 2.0 | 0.19 |
| 0.1, first 20 streams | 0 | 0 | 108 | 1.6 | 7.4 | 0.18 |
| 0.01 | 0 | 0 | 239 | 2.7 | 11.4 | 0.32 |
| 0.01 | 178,194 | 180 | 15,771 | 2.6 | 14.1 | 0.40 |
| 0.02 | 186,263 | 298 | 11,195 | 5.7 | 15.8 | 0.73 |
| 0.1 | 477,761 | 1,211 | 57,756 | 7.0 | 15.9 | 0.95 |

The tunnels' transmit queues dropped 6,797, 59,456 and 1.7 million packets in the three failed runs, and none
in the others. Steal time was below 0.8 cores on each host in its 10 s of highest traffic, and the busiest
host's CPU peaked at 76 to 88% in the failed runs. The first violation came at 14 s at 0.01, and at 28 s at 0.02,
5 s after the relay's kill. No run in either table duplicated or reordered a message.

A lower scale saves few packets, because probes shrink their messages to stay at most 60 ms apart. The busiest
host still sent 61,000 packets a second at 0.01.

## Left open

- A run on several hosts is better without the memory touch, at least on these machines.
- Once the real network drops packets, a run fails badly instead of slightly, as with
  [too few cores](host-scheduling.md).
- The hosts' loads are uneven: 0.6 to 3.4 cores in the run that passed at 0.01.

## Simulation on the same machines

The sweep of Palomar in 48 shards passed all 520 single failures, in 82 s. The longest gap was 226 ms, at
`den:sea`, the median of the failures' longest gaps 174 ms, and the longest on reversion 216 ms.

Of the random fault schedules with seeds 1 to 10,000, two failed:

| Seed | Gap | Latest fault |
| --- | --- | --- |
| 3823 | 368 and 376 ms | A relay's kill, 1.7 s after 20% loss on a link had ended |
| 6094 | 682 ms | An MTU of 1,000 in one direction of an access link for 235 ms, without a manager |

## With wire format 2

Question: nodes now need less CPU time and recover from short overloads. Does that raise the scale that six hosts hold, or is the
network still the limit?

It is still the limit. One run each, at `f7b1e3e`:

| Scale and workload | Violations | False failovers | Longest gap, ms | Drops in the tunnels' queues |
| --- | --- | --- | --- | --- |
| 1, `small-peak.jsonl` | 0 | 0 | 77 | 0 |
| 0.01 | 0 | 0 | 228 | 0 |
| 0.02 | 3,089 | 0 | 350 | 0 |
| 0.1 | 897,614 | 1,383 | 51,794 | 2.2 million |

At 0.02 the run no longer collapses. No loop was more than 28 ms late and no socket overflowed, so I suspect delay in the
tunnels. I did not measure it.

## Placement

Hosts got strips across the network's longest axis. With six, the strips were so thin that many sites had a home relay on another host.
Gbit/s that the busiest host sends or receives at full rate, computed from the peak's plans:

| Placement | 2 hosts | 3 | 4 | 6 | 8 |
| --- | --- | --- | --- | --- | --- |
| Strips | 8.3 | 21.6 | 18.6 | 18.8 | 18.0 |
| Recursive bisection across the longest axis (a script) | 8.3 | 20.2 | 17.6 | 23.1 | 13.4 |
| Annealing from the strips (a script; loads up to 29% uneven) | 5.8 | 11.9 | 14.1 | 15.3 | 10.7 |
| Recursive bisection at the cheapest cut of 32 axes (`2a22c33`) | 6.4 | 11.7 | 13.3 | 10.7 | 10.8 |
| The same with a limit on the imbalance (kept) | 6.4 | 11.7 | 13.3 | 10.7 | 11.8 |

One host holds the scale of 0.02 with a gap of 129 ms, so the 350 ms above did not come from the thin links.

Question: does that raise the scale that several hosts hold, and is the rest of their gap the delay in the tunnels?

It doubles the scale, and the tunnels are still the limit. Zen 5 machines with 8 cores; each host sent a UDP echo to each other
every 20 ms. The old placement did not run on these machines.

| Hosts | Scale | Violations | Longest gap, ms | Echo at the worst host: 99th percentile, maximum, ms |
| --- | --- | --- | --- | --- |
| 6 | 0.02, twice | 0 | 220, 160 | 13, 99 |
| 6 | 0.03 | 77,565 | 3,260 | 108, 184 |
| 4 | 0.03 | 44,786 | 10,718 | 107, 852 |
| 3 | 0.03 | 231,544 | 22,288 | 112, 221 |
| 6 | 0.05, only the relay's kill and restart | 8,794 | 2,480 | 55, 182 |

With six hosts, both failures began after the relay's restart. At 0.03 the echo between one pair of hosts was late or lost
while they sent only about 0.35 Gbit/s each, so the limit is probably their packet rate.
