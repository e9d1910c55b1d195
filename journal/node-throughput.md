# A node's throughput in admission

## Problem

Admission knew only links. With Palomar's peak, the worst single failure puts 13.4 Gbit/s of reservations on one relay, whatever its host can send.

## Accounting

| Option | Result |
| --- | --- |
| Divide the limit among the node's links | Wastes most of it, because one failure activates the spare of few links |
| A virtual arc for each node in every stream's reservations | Reuses the ledger, but every reader of an arc index must know of it, and a failure cannot lower a load: a receiving gateway would count each stream twice |
| Sum the node's rows on demand (chosen) | No stored state, and no cost without a limit |

Three bounds follow each other, each only for the nodes that the last did not clear: the sum of the arcs' highest loads; the sum
for each failure of the arcs' peaks; and the node's own peak over the bookings. Without the third, two bookings at different
times on different links block a stream that fits. The first version went from the first to the third, and a create beside
2,000 bookings with every relay at 83% took 515 ms of CPU time, half of it in the check on apply.

## What the random requests found

- On an arc, two generations that each fit also fit together. At a node they do not, so the planner checks their union, with a bypass's base.
- A bypass replaces a dead link. Counting both refused every bypass to a gateway that was over half full. Dead arcs now count against bases only.
- The reservations can therefore exceed a limit during an outage, and a change must be allowed to keep its load there. Tolerating whatever the
  stream held was wrong twice: a pre-empted stream holds nothing, so the planner accepted what apply refused; and a new base could
  settle on a bypass's load, which left the node above its limit after the outage, in 3 of 16 seeds. A base may now keep only the load of earlier bases.

## Planning

The searches price edges one by one, and a node's limit couples them. So a node adds a price to its edges, the finished plan is
checked exactly, and up to three more searches follow with a high price on the nodes that it exceeded.

Palomar's 400 streams in order, with one limit on every relay and without moves of other streams. `u` is the node's utilization,
and prices are in units of the typical price. A full node costs 10,000 in each row.

| Price below the limit | Admitted at 10 Gbit/s | At 7 Gbit/s | Mean expected gap at 10 Gbit/s |
| --- | --- | --- | --- |
| None | 321 | 239 | 22.4 ms |
| exp(16 (u - 0.5)) - 1 above half | 348 | 278 | 22.9 ms |
| 100 (exp(8 (u - 0.5)) - 1) above half | 357 | 291 | 27.0 ms |
| 0.1 (exp(8 u) - 1) | 364 | 291 | 23.2 ms |
| exp(8 u) - 1, the arcs' own curve (chosen) | 383 | 298 | 27.4 ms |
| 10 (exp(8 u) - 1) | 371 | 299 | 35.5 ms |

Avoiding only full nodes was the first guess. It lets transit traffic fill a relay, which then refuses the sites that it is home to.
A ten times higher price for a node that the last search exceeded admitted no more. The further searches admit no more new streams either:
376 through the whole of admission, with and without them, for 14% more time. They serve updates, whose first search only edits the old plan.
Defragmentation does not clear a node.

## Cost

Without a limit, each new step is one comparison of a length: `treecast plan` gives Palomar the same plans, in 3.6 to 4.2 s of user time
before and 3.5 to 4.0 s after, over three alternating runs. With a limit on each of the growth target's 300 relays, `BenchmarkGrowth`
plans its 4,000 streams in 26.4 ms each instead of 24.3, in one run. A limit of 60 Gbit/s lowers the busiest relay's peak from 52 to 39 Gbit/s.

CPU time of a create in ms, from one run of
`go test ./internal/control/admission -run XXX -bench Limits -benchtime 40x -cpu 2` for each `-limit-streams`, on a busy AMD EPYC host.
Half of the streams are bookings with their own times. Repeated runs differ by about a fifth.

| Limits | 40 streams | 4,000 streams |
| --- | --- | --- |
| None | 15.7 | 23 |
| Ample, on every relay | 15.8 | 19 |
| Every relay at 83% | 19.3 | 44 |

## Measuring a host

A loop's utilization is not proportional to its rate, because batches grow: on two cores it was 32% at 1 Gbit/s, 45% at 2, 56% at 2.8
and 100% at 3.4. One trial therefore cannot be extrapolated, and `doctor` searches.
