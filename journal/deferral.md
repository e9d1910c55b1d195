# Which streams wait when a node stays short of CPU time

## Problem

With [windows](link-window.md), an overloaded node loses nothing, but all its streams fall behind together. The highest priority should be the last to suffer,
and most streams should be back on time while the shortage lasts.

## Options

All figures are from `TestPrioritiesUnderLastingOverload` and the gateway shortage tests, in virtual time.

| Option | Result |
| --- | --- |
| Each sender fills its window in the order of priority, and a bang-bang controller balances the links | The highest priority broke its promises: one link's low priority competed with another link's high one |
| A window from the service rate | Links collapsed |
| A PI controller on the lag, for the lower priorities only | The highest priority held. The middle one suffered, because the controller overshot into it |
| Feed-forward: measure the node's capacity while it is saturated, and defer the lowest streams that exceed it | Ordinary seeds held. In the hard seeds no middle stream did |
| The same, and the node counts as overloaded for 2 s after its last lag (chosen) | The hard seeds keep 6 to 8 of 8 middle streams and all 8 of the highest. The ordinary seeds keep both classes whole. A short gateway keeps 12 streams in each direction, where it kept 9 inputs |

I had expected the controller's form to matter most. It was the hold: without it the node left its long batches and restored optional work as soon as it
had caught up, and so was short again at once.

A priority is deferred only when its own deficit, a CUSUM of offered less served bytes, has reached 300 ms, so a single stall defers nothing but the lowest one.
An estimate of a stream's rate from what the node received was polluted by the deferral itself.

## A lasting overload on real processes

`treecast-bench overload` for 20 s, at about half of the gateway's CPU time, one run each on a shared machine. The share is that of the streams which lost nothing and were on time in the second half.

| Controller | Deferred streams, of 120 | Share |
| --- | --- | --- |
| The capacity is a mean of two samples, and streams return whenever one Step has no backlog | Oscillates between 0 and 83 | Not measured; every stream broke a promise |
| No stream returns while a parent's window is full | 12 to 73, mostly near 50 | 49%, with about 60% of the rate delivered |
| That, with a mean of 8 samples | | 55%, with about 75% |
| No stream returns only while the node itself is saturated | | 0% |
| The hold begins after 16 saturated samples, with a mean of 16 | | 66%, with about 80% |

An immediate hold failed 2 of 100 overload schedules: it prolonged the deferral after a shortage of 1 s. A mean of 16 samples kept 11 of 24 streams in priority seed 45, and one of 8 keeps 15.
A hold after 8 samples still failed overload seed 721. The mean now has 8 samples. The hold begins after 20, or at once if the node has several priorities, which seed 45 needs.

## Open fault

With socket buffers fixed at 16 MiB, one stream of the highest priority loses one message in priority seed 153. With buffers that grow it loses none. The cause is not traced.

## A node that is only just short

With that controller, 9 to 12% of the streams were on time at a gateway that delivered 99% of their rate. I expected the backlog of returning streams to displace the others.
A trace of real processes, every 100 ms, showed that it does not. It showed these causes:

- Deferral began at a deficit of 300 ms, which is the promise's own limit. The streams were then 350 to 450 ms late, because the deficit omits the wait in the socket.
- A throttled gateway's throughput varies between 0.4 and 2 times the load from one 100 ms to the next. Each good interval lowered the deficit or cleared it, all streams returned, and the next bad one made all of them late again.
- A saturated node with a throughput equal to its load gained no deficit, and drained no backlog.

The table has the share of 30 streams that is never 300 ms late in 20 s of virtual time, from `measureOnTimeShare`. The columns are the receiver's mean capacity, as a share of its load.

| Controller | Steady, 0.6 / 0.8 / 0.9 / 0.97 | Varying by 30%, 0.8 / 0.9 / 0.97 / 1.05 |
| --- | --- | --- |
| As before | 0 / 0 / 0 / 0 | 0 / 0 / 0 / 0 |
| A limit of 176 ms, which leaves room for a sample and a full window | 60 / 77 / 87 / 90% | 63 / 27 / 20 / 73% |
| That, and the deficits stay for 2 s after a lasting deferral | The same | 63 / 67 / 30 / 80% |
| That limit, and the deficit counts against 95% of the throughput | The same | 10 / 70 / 70 / 77% |
| All three (chosen) | The same | 63 / 70 / 70 / 77% |

With 12, 50 and 120 streams, other seeds, capacities from 0.7 to 1.02 and variations up to 30%, 34 of 36 cases keep 54 to 100%, and two keep none. Before, 30 kept none.
The price is that a saturated node with less than 5% to spare defers a few streams: 83% of 12 streams are on time at a steady 1.02, where all were.
A relay was never the problem, because its children take their detours. It keeps the old rules: with the new ones, two sharded wide schedules had detours without a reservation.

All three apply only while the neighbours have CPU time. Without that condition, `cpu-loss` had gaps of 2,162, 1,815 and 3,718 ms after the shortage, alternating with 2,068, 2,134 and 1,450 ms before the change.
With it, three further runs had 2,012, 2,051 and 1,895 ms. No run lost a reliable message.

These options lost, and were not committed:

| Option | Result |
| --- | --- |
| While the child defers, its parent fills the window in order of precedence | The first streams drain their backlog at once, which starves the middle ones: 10 of 20 streams in place of 12, and 43% in place of 87% under variation |
| The same, only for what a flow is owed beyond 50 or 100 ms | 16 to 52% in place of 43 to 65% at a variation of 30%. At one of 55% it kept 0 to 30%, in place of 0 to 55% |
| The deficit is at least the lag; the capacity follows a low sample faster; no deficit is needed during the 2 s | Each gained in some cases at a variation of 55%, and left others at 0 to 3% |

On real processes the goal of 70% is not reliably met: two runs at a CPU share of 0.67 gave 100% and 65%, and the first of them had no lasting shortage. What stands in the way:

- Throughput falls to half of the load for 400 ms at a time. A full window alone then takes 150 to 190 ms to read, and the streams that are served reach 250 to 330 ms.
- A link's round robin sends one packet of each stream, so the fastest streams were 335 ms late where the slowest were 155 ms.
- A source gateway keeps 0 to 27% in the simulation at a steady capacity below its load, and kept none in one real run at 0.55. Its iterations last 30 ms and more, and its sign of saturation comes and goes. This is not traced further. `TestTheStreamsThatFitALastingShortageOfTheSourceStayOnTime` is marked.

## The simulation kept its feeds

Two pinned schedules failed for about half of the values of `Options.Seed`. A real node stops its minor feeds as soon as it waits for a core, and a simulated one did so only when it lagged.
Feeds thus took 6% of a host that was short. With the real monitor in the simulation, seeds 45, 153, 181 and 228 pass for five values each, and 16 of 24 streams of seed 45 keep every promise in place of 11.
