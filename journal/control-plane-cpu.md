# The control plane's CPU during bursts

## Problem

Palomar's 203 processes on 32 cores ran out of CPU during the 400 creates, during re-protection and at
the return to the base plans. The admission benchmarks could not show why, because their nodes did not
run the agent. They do now:

    go test ./test/admission -bench ControlCPU -benchtime 1x

I expected the planner to dominate. It was under a fifth of the first profile of the managers. The rest
was mostly a cost for each message: deltas, reports, log entries, and the garbage of all three.

## Changes

Each row includes those above it. Figures are CPU seconds of the managers plus those of the 200 agents,
for a phase of at least 10 s. The 2-core machine had other load, which lengthens a phase and so adds its
idle cost. Each cell is from the cheaper of two runs, and the other run's total is in parentheses. Differences
of 1 to 2 s are noise. The agents share one process, so the cost of waking 200 processes is missing.

| Change | Creates | Idle | Re-protection | Deltas, reports in it |
| --- | --- | --- | --- | --- |
| None (7d3aa18) | 14.6 + 5.7 (25.9) | 3.4 + 1.8 (6.4) | 21.2 + 6.7 (36.9) | 30,883, 11,171 |
| One delta for each node in 200 ms (34b2ea1) | 12.2 + 4.9 (21.7) | 3.0 + 1.5 (5.2) | 20.0 + 5.6 (29.9) | 12,453, 10,689 |
| One log entry of the reconciler in 100 ms (14cc44f) | 13.0 + 5.1 (30.3) | 2.9 + 1.5 (5.1) | 14.6 + 4.5 (22.0) | 10,590, 9,231 |
| Two reports a second, not three (fbf9ee9) | 10.6 + 3.9 (20.9) | 3.0 + 1.4 (5.0) | 13.3 + 4.0 (30.3) | 10,300, 6,033 |
| Measurements decoded on demand, tables encoded once (902507d) | 11.2 + 4.5 (31.5) | 2.9 + 1.7 (5.3) | 13.1 + 3.8 (34.7) | 9,675, 5,611 |
| A heap headroom of 128 MiB (f786741) | 10.5 + 3.7 (24.4) | 2.4 + 1.3 (5.4) | 9.6 + 2.7 (26.6) | 7,332, 4,774 |
| Re-protection over 5 s, the return over 1.5 s (2d6a8ac) | 9.4 + 3.6 (14.6) | 2.4 + 1.3 (5.0) | 10.0 + 2.9 (18.0) | 7,907, 4,859 |

The gain of 902507d does not show above the noise. The return phase went from 7.3 to 6.2 s, most of it
idle cost.

Pacing saves nothing in total. It lowers the peak, which two cores cannot show: the old limit of 640 plans
a second allowed all bypasses in 0.6 s on half of the cores, and the return was one delta with every stream.
The last table change of the re-protection came 8.9 s after the failure in the cheaper run, and 12.9 s in the other.

A child that gets a generation before its parent asks for the packets since then. Independent timers on the
replicas would make that skew up to 200 ms, so they all send at multiples of 200 ms on the wall clock. The start of
a burst is not delayed. The cost is that the last create of the burst is active after 0.8 s, not 0.45 s.

## What is left

The planner is now 30% of the managers' time. Assigning uncovered arcs computes every stream's reservations
four times a second during re-protection (5%). Saving tables is 18% of the agents' time.

The work on [growth size](admission-pipeline.md#reaching-500-a-second) gains little here. In three alternating runs on 32 cores, the managers'
time for the creates went from 13.2 to 13.3 s (0c3bcef) to 12.3 to 12.7 s (a1f6fda). Re-protection stayed at 15 to 19 s, half of it in the planner.

## Saves at the same moment

On a loaded host the longest gap often came 2 s or 7 s after a fault, not at it. At 2 s the first delta reaches every node, so I blamed
its decoding. The peak at 0.33 with one cut, on one machine. The longest gap 2 to 4 s after the cut, in ms:

| Variant | Runs |
| --- | --- |
| Before | 130, 124, 143, 130, 85, 141 |
| Saves spread over 200 ms and reports over 60 ms (`6847df8`) | 127, 148, 84 |
| Deltas spread over 100 ms too (`5fe1a01`; both removed in `434e1f1`) | 211, 135, 146 |
| Before, with the data directories in memory | 52, 58 |
| Saves spread over their whole interval of up to 5 s (`382fc6c`) | 74, 61 |

It was 200 writes and syncs to one virtual disk, repeated after the save interval. A large saved table can now be 7.5 s old in place of 5.
