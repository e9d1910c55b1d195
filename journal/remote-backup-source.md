# A backup source at another site

## Problem

A pair protects a stream against one machine, but not against its building. The lease and the terms already worked between any two gateways.
What was missing was a plan that works with either of two distant gateways as its root.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Verdict |
| --- | --- |
| Contract both sites into one vertex, as for a pair | A pair's link is one arc that costs nothing. Here it is a protected path that shares relays with the trees, so one failure can hit both, and the planner's disjointness no longer holds |
| One plan from the source, a path from the backup source to it, and detours toward the backup source for the source's death | Probably the least capacity. But each detour of the source's children must end in the backup source's subtree, which is a new constraint in every move of the search. A stream on its backup encoder also crosses the network twice, and still depends on the source's site |
| One ordinary plan from each source, running together | Chosen. The nodes already run several generations on one log, and the ledger already reserves their union. The second plan is priced like a bypass, so it prefers the arcs of the first. P3 holds on either source because each plan has it alone |

## Details that were not obvious

- Each plan delivers to the other source too. Otherwise the standby source's plan has no feed: no marker confirms it, and a detour in it never reverts.
- The death of a source used to start no detour that carries traffic, so nothing was reserved for it. Now its children's detours meet the other plan and
  draw from it. No receiver needs them, but they have a guarantee, so they are reserved.
- The contribution of a merged stream is other packets, so it adds to the stream's reservation. That breaks the rule that generations which each fit
  also fit together. The planner therefore checks a new plan together with the running generations.

## Results

With every manager dead in two thirds of them, the first 12 simulated schedules of four faults each broke no promise. Their longest gap was 170 ms.

5 of the first 9,855 failed, for two causes:

- Four had an encoder that stopped twice within 10 s. The first outage had taught the input a timeout of up to 1 s. The timeout now follows the second-longest pause.
- In seed 8976, a detour that nobody needed had asked for the holes of a standby feed for 2 s. When the dead source returned, they were repaired around the whole
  network, and the live stream was 450 ms late when the source took the lease back. A relay now leaves a hole that nobody fills to its children.

## Left open

The search does not price the detours of a source's death. They are only checked, so a nearly full link can refuse a request that another plan would fit.
