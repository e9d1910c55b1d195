# Streams without protection, and backup-only links

## Problem

A protected stream reserves its rate on two circuits of a site. So a stadium with a fibre of 1 Gbit/s and a backup circuit of 50 Mbit/s could send
50 Mbit/s, and the planner put primary trees on the thin circuit whenever that was shorter. `allow_exposed` did not help: it still reserves a backup wherever one exists.

## One tree

| Option | Result |
| --- | --- |
| Plan two trees and drop the backup | The primary tree is bent to leave a disjoint backup, and a single-homed site needs `allow_exposed` |
| Reuse the reconnection's tree of cheapest paths | It shares no path that it need not, and ignores `max_delay_ms` |
| Add the nearest receiver repeatedly (Takahashi and Matsuyama), and fall back to the fastest paths if a limit is missed | Chosen |

About twenty places compare the exposure of two plans, retry an exposed stream, or hold up a drain for it. A test of the stream's protection in each would be forgotten
in the next one. Instead the plan has a flag, and such a plan reports no exposure, so every comparison treats all single trees as equal. It also closes a trap: an update
tolerates the exposure that the stream already has, which would have let a change from `none` to `shared` succeed without a backup. What operators read, `exposed_failures`
and `what-if`, comes from the delivery model and stays true.

## Backup-only links

Removing the link from the graph does not work, because the backup tree needs it, and its price as a primary edge is also the price of a hitless backup edge.
So it has a separate price, which the evaluator charges for primary edges only. That price refuses a base plan. For a bypass, and where a drain leaves no other path, it is
only the highest price that still fits. Without that last resort, the fibre of a venue could never be drained, which is one reason to have the second circuit.
A stream without protection never uses the link: the first 24 cameras to reconnect would otherwise fill it.

Each such link fixes which of a site's relays is on which tree, and the choices of many receivers can contradict each other under I1. Refusals among the first 150 streams
of Palomar's peak, on an empty network:

| Sites with a backup-only circuit | 1 receiver | At most 10 | All receivers | All, without a limit on work | All, with relaxed disjointness |
| --- | --- | --- | --- | --- | --- |
| 1% | 0 | 0 | 0 | | 0 |
| 5% | 0 | 0 | 4 | 4 | 3 |
| 20% | 0 | 3 | 21 | 18 | 13 |
| 100% | 0 | 14 | 86 | | 42 |

More search gains little, which suggests that most of those have no plan. I rejected admitting them with a warning, because the field would then be a preference.
The refusal names the link and the remedies.

## What the combined schedules found

With the oracle unchanged, 5 of 60 schedules failed because a fault delayed a stream without protection, as it must. The oracle now lets a fault interrupt such a programme, and no other.
Two more failures were real, and are in `lineups.md`. After that, 1,000 schedules passed.
