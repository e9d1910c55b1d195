# `send` exited with 0 while its last burst was at the source

A tester of the connectors restarted the source gateway after `send`, and lost the last 100 kB. Up to `burst_ms` still waited in the shaper.
The confirmation now waits until the shaper is empty and the policer's bucket full, so `Finish` takes up to that much longer. Packets under repair still need the gateway.

The first fix delayed the end itself, by the policer's bucket. A tester showed that a deletion then aborted a whole file, and that tiny messages were still lost.
Tests: `TestFinishWaitsUntilTheSourceHasNoBacklog`, `TestSourceHasABacklogUntilItsBurstHasLeft`.
