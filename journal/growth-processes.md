# The growth target on real processes

## Question

`treecast-bench control` simulates the nodes, so it shows neither what 1,300 real nodes cost the managers nor whether the data plane keeps its promises at that size.
Do 300 relays, 1,000 sites and 3 managers admit 4,000 streams, carry them at a low rate, and keep P1 to P4 while the leader and then the busiest relay die?

One machine cannot answer it. A probe sends at least 17 messages a second, so 176,000 receivers get 3 million a second, as many as Palomar's peak at a fifth of its rate,
which takes 23 cores on 200 nodes. With six times the nodes and far smaller batches I expect 140 cores. On 24 hosts the busiest would send about 24,000 bundles a second,
and 14,000 is the most that a host has carried. The first cluster therefore has 36 hosts of 8 cores for the nodes, and one for the launcher and for each manager.
