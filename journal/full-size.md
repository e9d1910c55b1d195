# Palomar's peak at full size

## Question

One machine holds a fifth of the peak. Does the network deliver all 152 Gbit/s through the busiest relay's death when each node has
about a core, and if not, is the limit a node's loop, the hosts' stalls or the bundles between them? Only several machines can answer that.

An earlier prototype took 69 cores for 109 Gbit/s, and sent close to the 1 Gbit/s that a host carries. The full rate with standby feeds
should take about 110 cores, so the first cluster has 24 hosts of 8 cores. Two hosts check the scripts before that.

The first runs were limited by relays on hosts that lost 25 to 45% of their time, while other hosts lost 1%. Second question: with cheaper bundles, on the
24 quietest of 32 hosts, does the engine hold the rate? And how much of the rest comes from the virtual machines' cold memory and slow wake-ups?
