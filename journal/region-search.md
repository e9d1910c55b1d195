# Region search

## Problem

cost266 needed scale 1.92 against a bound of 1.70, and seed 202 refused 1.7% of demand at 1.235 times
its bound. We listed each full arc with its failures and holders, and tested which holders have no
other path.

Nearly every refusal named belgrade to sofia under the failure of athens. Streams with no other path
held 87% of it for seed 202, and 92% for the reference peak at 1.79. For seed 202, most of the rest had
one receiver homed on sofia and belgrade and another on palermo and rome. Both need a path through
athens. Most plans that meet I1 then load either that arc or rome to palermo under the same failure.
That second arc was full too, although no holder had to use it.

To leave either arc, a stream must reverse the ring zagreb, athens, sofia, belgrade, together with
the receivers on it. No change of one parent does that. A restart can, but it must get three other
thin regions right in the same attempt.

## Options

Each step of the region search removes the receivers below one relay, connects them again in a random
order with perturbed weights, and evaluates once. Refused demand in percent, as means of five sets of
planner seeds. "Hard" is the mean of cost266's seed 202 at 1.13 times its bound and 204 at 1.20.

| Variant | Hard | cost266 at 1.80 | 300 relays at 0.725 | Small peak's longest detour, ms |
| --- | --- | --- | --- | --- |
| Region search and chained moves | 2.4 | 1.2 | 2.1 | 26.7 |
| No region search | 5.3 | 4.2 | 7.1 | 31.6 |
| No chained moves (defragmentation.md) | 3.3 | 2.2 | 2.3 | 27.0 |

Restarts still matter, because a region rarely swaps the source's homes: without them Hard rose from
2.9 to 3.8 in an earlier sweep.

These changed the cost of a plan by about 2% or less at equal work, and were removed: accepting worse
plans as in annealing, a local search around each rebuilt region, and freeing the detours of the
relays that remain. a72181f has the last two and the measuring programs, and 003f778 removes them.

We first guessed that prices had to know which cuts bind. No price variant gained as much as the
search (arc-prices.md).

## How much is left

A replay against the tight cuts alone, with no waste, refuses only what cannot fit. The planner
now matches it on the sparse backbones:

| Refused demand in percent | Cuts alone | Planner | Before |
| --- | --- | --- | --- |
| cost266 at 1.79 | 1.25 | 1.25 | 7.34 |
| cost266 at 1.83 | 0.35 | 0.35 | 3.79 |
| germany50 at 1.35 | 1.36 | 1.36 | 2.35 |
| janos-us at 1.70 | 1.39 | 1.39 | 1.39 |

The bound looks weak on cost266 when few streams go to athens. Seed 204's bound is 1.26, and at 1.17
times that, eight arcs in four regions are full while only one cut is above 80%. Cuts know neither I1
nor that a relay has one backup parent. We did not prove a higher bound. That seed refuses 0 to 0.4%
at 1.235 times its bound, so a seed with a still lower bound may refuse more than 1% there.

## Fresh seeds

The final code ran once on three random seeds (docs/operating/planning.md). All 15 cases meet the required
multiple of their bound. The previous planner (1c98072) missed one: germany50, seed 9645, 1.06%.

Refused demand in percent on generated topologies at 1.05 times the bound, as default / full method:

| Shape | 9645 | 350105 | 436070 | Previous default |
| --- | --- | --- | --- | --- |
| Mesh of 60 relays | 0.3 / 0.2 | 0.7 / 0.3 | 1.3 / 1.3 | 0, 0.7, 1.3 |
| Ring of 24, 56 sites | 5.5 / 6.8 | 17.1 / 15.9 | 9.6 / 12.1 | 11.7, 19.4, 15.1 |
| Oceans, 30 relays, 70 sites | 3.4 / 3.6 | 2.9 / 3.1 | 7.4 / 5.3 | 5.0, 5.4, 8.1 |

With the nine cases at 1.15, the default is more than one point worse in 3 of 18 and more than one
point better in 3. The cost is the time of a refusal: the worst ring takes 98 s for its 400 requests.
