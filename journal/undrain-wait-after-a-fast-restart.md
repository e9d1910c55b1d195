# `undrain --wait` returned with an exposed stream after a fast restart

A script drains, restarts and undrains three relays twice, and reads `exposed_failures` after each `undrain --wait`. Several copies ran at once on six cores.

| Build | Copies at once | Runs with an exposure | Cause in those that were traced |
| --- | --- | --- | --- |
| Before | 10 | 3 of 30 | Twice a flapping link, once a relay that the overload made fail |
| With the first fix | 6 | 2 of 18 | Old reports |
| With both | 7 | 0 of 35 | |

1. **A flapping link.** A link goes down with each restart of either end. After three times without 10 s of stability, `exposed_failures` counts it as down,
   but the count of recovering streams did not. A stream now recovers until such a link is stable. While the link is down the stream does not count,
   so a link that really flaps does not block the wait forever.
2. **Old reports.** A relay restarts faster than its neighbours report. The wait saw the links of the old process as up, undrained the relay and
   returned, and the failure was committed afterwards. It now needs a report from each node that arrived after it began, as `status --wait` does.

Rejected: not to count the outages of a drained relay's links as flapping. The reports of a restart could arrive after the undrain, and the stream would still
differ between two views whenever a link flaps for another reason.
