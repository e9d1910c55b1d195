# Relaxing I1

## Problem

I1 asks for an end-to-end backup path for each receiver, while failover uses only the detours. The
prototype needed 7 to 10% less of a sparse backbone when each node had a detour of its own.

## What was built

When a request does not fit under I1, the search runs again with the checks of I1 and of backup
cycles off, and with candidates whose primary tree uses all the source's homes. The plan format is
unchanged. The oracle checks delivery and capacity under every failure for these plans too.

| Refused demand in percent | I1 | Relaxed |
| --- | --- | --- |
| germany50 at 1.37 | 1.36 | 0.69 |
| germany50 at 1.40 | 0.67 | 0 |
| cost266 at 1.79 | 7.34 | 4.15 |
| cost266 at 1.88 | 2.94 | 1.31 |
| janos-us at 1.70 | 1.39 | 1.39 |
| Palomar's peak at 0.79 | 1.13 | 1.13 |
| Ring of 24 at 0.61 | 9.77 | 10.58 |

We expected rings to gain most, by sending the primary both ways around. They gain nothing. A node
has one backup parent, so two detours cannot cross the same relay in opposite directions, and the plan
format itself imposes most of I1 there.

## Choice

It roughly halves the refusals on two sparse backbones, which is worth about 2% of their capacity. So
it ships as a switch. It is off by default because that gain is small beside the loss of a backup path
that an operator can audit or make hitless.

Since the region search, the reference peaks need the same scale with and without it. It still halved
the refusals of cost266's seed 204 at 1.17 times its bound (5.3% to 2.8%).
