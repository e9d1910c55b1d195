# An overload that sustains itself

## Problem

Palomar's peak at a scale of 0.2 used 60% of a 32-core machine, and still collapsed in one run of nine: 448 false
failovers, gaps of 12 s, and no recovery before the end of the run. Capacity was not the cause. Some short stall
started it, and three loops kept it going:

- A late relay is suspected. Its children start detours, which add traffic and remove none.
- Detours, backlogs and repairs may use idle *link* capacity, which is more than the normal traffic. No CPU time
  was idle.
- A socket holds over a second of a gateway's inflow. The gateway asks again for packets that wait there, and counts
  its own overflows as the link's loss.

## Change

A node that falls 20 ms behind says so in its hellos. Neither end of its links then lends idle capacity, so the traffic
falls to the guarantees. While its socket is not drained, it requests no repair and counts no loss. A single stall
does not count, because what waited during it should leave at once.

To start the collapse on purpose, 160 busy processes ran for 0.4 s beside the steady peak. One run each, on one machine:

| | Longest gap | False failovers | Socket overflows | Afterwards |
| --- | --- | --- | --- | --- |
| Before | 4,696 ms | 92 | 420,000 | Still collapsed at the end |
| After | 374 ms | 0 | 0 | Normal within 2 s |

The second run also had two fixes for page faults ([forwarding-cost.md](forwarding-cost.md#second-round)), so I did not
measure this change quite alone.

It was not enough on a machine whose host withheld a quarter of the CPU time. Three runs there collapsed with about 4,000
false suspicions each. A fourth, whose timeout followed twice the longest silence, had 161 and a longest gap of 1.7 s.
The timeout now does that for a second after each stall ([failure-detection.md](failure-detection.md#jitter)).

## Cost

A real failure during an overload gets its detour only when the link is down, after 100 ms. Uncovered detours get nothing.
A host that lacks the CPU time for the guarantees themselves still breaks the promises.

## Each rule by itself

The creates at 0.24, while real-time processes take 12 of 32 cores for 0.3 s, three times. That stalls some nodes beyond
100 ms, so every run has violations. Two runs each, in alternation:

| Variant | Longest gap, s | Resent packets a second, thousands |
| --- | --- | --- |
| Everything, and a prefetch of each backlog's next packet (`85fa854`) | 1.4, 2.8 | 247, 396 |
| Without that prefetch (kept, `7e55762`) | 1.5, 1.8 | 371, 227 |
| Without overload control | 10.9, 13.9 | 2,411, 2,840 |
| Guaranteed flows may still borrow (`cd76501`, removed in `58c4259`) | 2.3, 4.5 | 450, 584 |
| Without the [catch-up thread](host-scheduling.md#catching-up-at-a-higher-priority) | 2.3, 4.9 | 367, 980 |
| Without cheap false suspicions | 1.6, 1.5 | 361, 375 |

I had expected borrowing to win, because a backlog is read from cold memory. With 22 cores taken at 0.27, every variant collapsed.

## One overloaded relay

A restarted relay once stayed overloaded for 15 s on a machine with idle cores. The machine carried 100,000 more
batches a second than usual, probably the repair requests of its children.

| Change | Result |
| --- | --- |
| Children stay on their detours while the parent is overloaded (`33f3c4e`, removed in `ef11234`) | Wrong. They held shared spare capacity, and the next failure lost packets of other streams |
| A request to an overloaded peer costs 16 tokens, a node that is behind does not scan its holes, and adjacent holes merge (`a57326d`) | Kept, on weak evidence. With the busiest relay throttled for 1.5 s, latency peaked at 1.9 and 2.0 s, against 3.6 and 1.6 |
| The same, except on a link that is losing datagrams (`ebee32e`) | Needed. With 4% loss, the first version lost packets |

The [independent check](independent-check.md#third-check) found both defects.

## Keys that split the batches

Real-time processes took 24 of 32 cores for 1 s, beside the creates at 0.27. The recovery then sent 940,000 kernel batches a second
in place of 390,000, and 410,000 packets a second carried a key. Such a packet is 17 bytes longer, so it ends a batch. Repairs under the old
key alternated with new packets, and each change counted as a new key. A request for an unreadable packet also put the key in every later repair.
Each key now travels with three packets, and such a request restarts that count.

Two alternating runs each, on Zen 5. The last three rows take the parts of `a57326d` one at a time:

| Variant | Longest gap, s | Between three engines, in virtual time |
| --- | --- | --- |
| Before | 3.7, 3.6 | |
| Three packets for each key (`ce67154`) | 2.7, 2.4 | |
| Guaranteed flows may still borrow | 3.7, 2.5 | |
| Without the cost of 16 tokens | 2.3, 2.0 | 210 kB sent upstream in a second of overflow, against 46 |
| A node that is behind scans its holes, and does not request a lost key | 3.0, 2.6 | The same CPU time. After a lost key, none of 20,000 packets is delivered, against all |
| Holes do not merge | 2.7, 2.4 | 28 holes after a lost key, against one. 4% more bytes upstream |

So only the request for a lost key matters much. With the busiest relay throttled for 1.5 s at 0.4, the 16 tokens also lengthened the
gap: 1.5, 2.5 and 1.3 s against 1.3, 1.4 and 1.3. They stay as a bound on the requests, because the 15 s overload above has not
been reproduced, and every one of these runs breaks the promises either way.

## Shedding

A node that lacks the CPU time for its guarantees now stops carrying its newest streams, so that the others keep their promises.
The signal is a standing queue in its socket, because a single stall also makes a node late but leaves no lasting queue.

The first version restored a stream after twice the last queue delay. A relay that had been slow for seconds thus kept its streams shed when
the queue was long gone, and 20 of 10,000 wide schedules lost messages through that or a related state of backup relays. Streams now return once the queue has drained.

Shedding helps when one node is short of CPU time, and not when all are ([event-loop.md](event-loop.md#standby-feeds-on-a-contended-host)).
