# One planner for every shape of network

## Problem

The prototype's method assumes a dual-homed source on a 2-connected backbone. Real requests break
that daily: every re-protection plans with one relay removed, which makes sites single-homed and
relays articulation points.

## Options

- Special cases beside the method (a single-homed source, a single-homed receiver, a fallback for
  articulation relays). Not built: the cases combine, and the fallback would ignore prices just
  when the network is fullest.
- Run the method once for each biconnected block, rooted at the block's cut vertex. A receiver
  becomes a demand for two relays in the block where its paths diverge, and for one relay in each
  other block. Chosen. The root may start either tree on any of its edges, so three homes need no
  code of their own.

One evaluator prunes, completes, validates and prices a solution. The builder, the local search and
the edits of an old plan only propose parent edges, so none of them can emit an invalid plan.

## What we learned

- Two disjoint paths are not enough for shared protection. In two planes with no link between them,
  a relay can lose its upstream and stay up, and its receiver then starts no detour. Such plans are
  made hitless.
- Make-before-break needs no search of its own. Under each failure an arc carries the higher of the
  two generations' rates, so two plans that each fit beside the other streams also fit together.
- The predicted gap first counted only a detour slower than the primary. A test with a 400 ms backup
  showed the planner preferring the slow path as the primary to get around I2. A hitless receiver
  would then stall when the fast copy stops. The gap now uses the absolute difference.
- A link-only detour was first reserved under its link's failure alone. The simulation showed that it
  also carries data when the parent relay returns, so it is reserved under that failure too.

The property tests passed on 1,500 seeds for each property, against an oracle on ids and maps.

## The lower bound

Sets grow from each relay, and the tightest get a local search. This reproduces the prototype's four
bounds (0.76, 1.30, 1.70, 1.63). Sets were first limited to 40 relays. A 300-relay network then showed
a bound of 0.69 and still refused 10.3% of demand, the same under six different price settings. That
pointed at a real cut. With sets of up to 150 relays the search finds one of 69 relays that needs a
scale of about 1.15 (extrapolated from the first 200 streams), for about 1 s more CPU.
