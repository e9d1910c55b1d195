# A link was available before it existed

Found by a tester of the operator's tools. A new circuit that never carried a packet had an availability of 75%.

Cause: the monitored time came from the runs of the two nodes alone. A node also dated the outage of a new link from its first poll, up to 3 s late.

Fix: the leader stores the list of links at each change, election and day, and a report omits the time without the link. A node dates the outage from the poll before. That was not enough on a host that stalled: each run was under 5 s, so the outage was `node-down` and the runs counted as good. A run in which the link never came up is now unknown. A link that was added before the upgrade still has its earlier time counted.

Test: `TestLinkIsMonitoredOnlyWhileItIsInTheTopology`, `TestLinkThatNeverComesUpIsDownFromItsAddition`, `TestDeadLinkOfAStallingNodeIsNotAvailable`.
