# Risk groups and parallel circuits

## Problem

A topology could not hold two circuits between two cities, and could not say that two circuits share a duct. A "protected"
stream could have both paths under one excavator. The rule for which failure starts which detour was written five times, each
time as "the link or the parent", so a third kind of failure meant five changes that had to agree.

## The model

- A failure is a set of elements, and `plan.ListTriggers` is the one rule: a detour starts if the failure contains the primary link
  or the parent, and neither the node nor the source. The checker and the planner's test oracle keep their own.
- A parent is an arc. Stored plans of format 1 name nodes, and a decoder has no graph, so `ResolveParents` runs where a plan is validated.
- A node names a link `peer` or `peer/id`. Naming it by the link id alone would have needed a migration of the saved tables,
  and a lookup wherever only the neighbour matters.
- Nodes report a cut duct link by link. Summing the spare of those links counts a stream once for each, so an outage
  replaces the members of a group that is down by the group.
- Emulated parallel links have the same addresses. The emulator asks the node which session a datagram is for. Extra
  loopback addresses would not work across hosts, and a hash of the link id in the session index would collide.

## Detours that wait for each other

One group can cut the primary tree in several places, so the origin of one detour may itself be behind another. The data plane
handles that, but the gaps add up, and validity becomes a fixed point. Instead a detour continues until it reaches a node that none of its
groups cuts off. Then every detour is independent, the formula for the gap is unchanged, and one pass over the tree with a bit for
each group verifies all groups. It costs longer detours only where a group spans distant links. Chains were not built or measured.

## Search

The searches add a weight to an edge that shares a group with the edge that it protects, and the evaluator charges each
receiver and group that stays exposed. A shared plan with an exposure is retried as hitless, which needs only I1.

On 5,000 random networks with arbitrary groups, 451 requests were refused as exposed, 149 of them after a search and not by one
group that cuts every path. For 2 of the 451, each receiver alone has two diverse paths. That is necessary for a plan, so it is an upper bound on the misses.

Without groups the planner makes the same choices: all 400 plans of Palomar's peak were identical to those of `c0872c7`.

## The wrong guess: ducts at one relay are easy

A duct whose links all leave one relay cannot be on two relay-disjoint paths, so I expected only a local constraint. Generated
networks agreed: nothing was refused at 1.05 times the bound. But `generate` sizes capacities for its own ducts. I then put 40 such ducts and
20 parallel circuits on Palomar's existing capacities, which is what an operator who learns of ducts has.

| Refused demand at 1.15 times the bound | Seed 1 | Seed 4 |
| --- | --- | --- |
| Shared plans, no defragmentation | 21.6% | 11.0% |
| Shared plans, with defragmentation | stopped after 165 s of CPU time | 2.5% |
| Hitless where a group's detours do not fit, no defragmentation | 0 | 0 |

Seeds 2 and 3 refused nothing. In seed 1, two neighbouring relays each had one thin link outside their duct. A relay that loses its duct
stays alive, so its sites do not switch, and it must pull their streams over that link. The bound lets them use the other home.

The alternative was a forward defect indication: a relay without a feed tells its children to switch. It would keep those plans
shared. But it needs a new reliable frame, and the failures that start a detour would depend on the rest of the plan, which
breaks the planner's price cache. It was not built. The hitless retry takes 20 lines.

## Planning time with the later features

`treecast plan` on Palomar's peak, alternating with `c0872c7` on a 32-core machine, took 14% longer in three pairs of runs (medians of 2.58 and 2.29 s)
and 21% longer in the next eight (3.77 and 3.12 s). The limit is 20%. This times the whole command, with bookings and the report of delays; I did not divide it among them.
