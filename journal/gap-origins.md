# The report traces every long gap to one node

## Problem

A run at [full size](full-size.md) can have thousands of gaps above 300 ms. The report explained five and counted the others by cause, and half of those had
the cause `failure`. The dead relay stays on their planned path until the run ends, so that cause hid every overload on a detour, even 10 s after the death.

## Decision

`long_gap_origins` groups all long gaps by the one node whose stalls cover the most of each, and gives the steal of its host in those seconds.
A gap above 300 ms is an `overload` before it is a `failure`, because a failover alone takes 34 ms. The path in the next listing counts too, because plans are listed only every 5.3 s.

A rule that finds a stall in any interval explains nothing. So I applied each rule to the saved histories of runs k1 to k3, and again to the same intervals 10 s earlier.
These are the shares with the cause `stall` or `overload`:

| An overload is half of the gap covered by one node's | Gaps: k1, k2, k3 | 10 s earlier |
| --- | --- | --- |
| Late iterations and all transits from 5 ms | 100%, 100%, 100% | 80%, 80%, 63% |
| Late iterations and transits, both from 16 ms | 98.3%, 99.0%, 88.9% | 37%, 26%, 1% |
| Late iterations only | 98.3%, 97.4%, 100% | 46%, 34%, 4% |
| Late iterations, and transits from 25 ms (kept) | 100%, 99.6%, 100% | 50%, 42%, 4% |

The earlier rule added up the stalls of all nodes on the paths, and so accepts at least as much as the first row. Transits of 5 to 10 ms are usual between these hosts.

In k1 and k2, half of the control is still positive. Their worst hosts lost over a third of their time throughout, so the rule finds a node that is short of CPU time.
It does not show that this shortage was enough for the gap. A node's own record of the streams that it deferred would show that, and is not built.
