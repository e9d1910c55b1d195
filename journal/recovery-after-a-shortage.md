# Long gaps after a shortage of CPU time

## Problem

`cpu-loss` lost nothing, but had gaps of a second or more, up to 4 s after the shortage. No loop was then over 70 ms late, and a backlog that drains in order is no gap.
Every node logged each subscription, change of state and first packet. Following the longest gaps upstream showed three causes.

| Cause | Evidence | Change |
| --- | --- | --- |
| A detour that was 1.2 s ahead of the primary path yielded | Its parent's link was degraded again. That raised its class from uncovered to degraded, which yields to any overload | A detour that is over 100 ms ahead also claims the recovery priority, which does not yield |
| Such a detour ended | The parent confirmed a position, because one of its own upstreams had. Or the node counted as level, by a position from before the detour's replay | No reversion with a lead above 300 ms, or above 100 ms without a confirmation |
| Repairs travelled to the source and back, for 300 to 400 ms | The source had been stopped for over 450 ms, so every relay had emptied its log before the next packet showed the hole | Packets do not age during a silence, or for 450 ms after it |

An [earlier attempt](stopped-feeds.md#a-reversion-to-a-parent-that-is-far-behind) fixed only the second, and gained nothing. It timed the lead, which takes as long as the lead.
The estimate is now the missing packets divided by the stream's measured rate.

## Each change

One run each on 30 slow cores beside other work, where the peak leaves almost no idle time.

| Streams | Variant | Gaps that began after the shortage, ms | Longest gap from 1 s after it, ms |
| --- | --- | --- | --- |
| 400, traced | Before | Up to 1,464, for 4 s | 3,831 |
| 340 | Before | Not traced | 2,028 |
| 340, traced | The first two changes | Up to 385 in the samples from 2 s after it | 1,883; 1,980 |
| 340, traced | All three | Up to 1,522, behind a repair | 2,037 |
| 300 | Before | | 888 |
| 300 | All three | | 359 |

The third change shows no gain by itself in these runs. It stays, because it saves the round trip to the source at no cost in memory while a stream flows.

## What is left

The longest gaps span the shortage. The host's scheduler gives some source gateways no time at all for that second, and the busiest relays a fifth of a core for a further half second.
A link that was down then needs about 250 ms for its handshake and subscriptions, which wait behind data in a late node's socket. Keeping the cursors of such a link would save part of that.

## In the simulation

`runStallSchedule` stops a third of the nodes for up to 1 s, and leaves every node 90% of the CPU time that it used before.
Of seeds 9 to 288, three have a gap of 319 to 352 ms that begins over 1 s after the stalls, and seed 261 has one of 2,063 ms that ends between 1 and 1.3 s after them.
`TestGapsEndWithinASecondOfStallsWithoutSpareCPUTime` runs two of the three, and is marked. Whether they share a cause with `cpu-loss` is not traced.
In seed 34, latency is still 2.95 s after 20 s, while the nodes remain short of CPU time.

Of overload seeds 581 to 1,380, only 638 fails: 32% of the bytes in the third second after the shortage are duplicates. The cause is not traced.
`TestFewDuplicatesFollowARelayDeathDuringAShortage` is marked.
