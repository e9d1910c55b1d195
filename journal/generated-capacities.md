# Sizing the links of a generated topology

## Problem

Planner results must hold on fresh seeds. That is only a test if the generated backbone is tight
enough for planning to matter, loose enough for the peak to fit, and not sized by the planner itself.

## Options

1. **Route a traffic sample on shortest-delay trees, under each relay failure.** Not built. It gives
   capacity to the links that one routing scheme prefers, and needs a shortest-path tree for each
   pair of source and failure: 90,000 at 300 relays.
2. **Size cuts.** A stream must enter any set of relays that serves one of its receivers, whatever
   the routing. For each continent, and each set of up to 16 relays in breadth-first order from
   each relay, divide that traffic over the links of the cut that survive the worst failure. Each
   link takes its highest share, times a random 1.1 to 2, rounded up to a leasable size. Chosen. The
   growth size (300 relays, 1,000 sites, 4,000 streams) took 1.5 s of CPU.

## A wrong guess

The first version attributed a site's traffic to its first home only. Its capacities looked like
Palomar's (mostly 500 to 2,500 Mbit/s), and a 12-relay test admitted its peak. At 60 relays the peak
did not fit. `treecast plan` named the cut: the links into one relay, when a neighbour fails. A
second home must feed a site alone while the first is down, so the sizing now counts every home.

Default sizes, `treecast plan` at backbone scale 1:

| Attribution | Shape, seed | Refused of 400 | Lower bound on the scale, for 1% refused |
| --- | --- | --- | --- |
| First home | mesh, 1 | 17 | 1.00 |
| First home | ocean, 1 | 2 | 0.89 |
| First home | ring, 1 | 0 | 0.63 |
| Every home | mesh, 1 to 3 | 0 | 0.63, 0.62, 0.61 |
| Every home | ocean, 1 | 0 | 0.67 |
| Every home | ring, 1 | 0 | 0.63 |

The change is commit 063ed6c. Its cost is a looser network: a mesh's mean backbone link has about
1,500 Mbit/s, against Palomar's 920. So compare planners relative to each seed's own bound, not at
scale 1.
