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

On a quiet machine and for 30 s, the final controller gave 58% at a CPU share of 0.55, but 9% at 0.67, where the gateway almost keeps up. The probable cause is that
each return of all streams clears the deficits, so that all of them fall 300 ms behind again before the next deferral. Keeping the deficits after a lasting overload is untried.

## The simulation kept its feeds

Two pinned schedules failed for about half of the values of `Options.Seed`. A real node stops its minor feeds as soon as it waits for a core, and a simulated one did so only when it lagged.
Feeds thus took 6% of a host that was short. With the real monitor in the simulation, seeds 45, 153, 181 and 228 pass for five values each, and 16 of 24 streams of seed 45 keep every promise in place of 11.
