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
