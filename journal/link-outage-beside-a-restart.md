# A link's outage beside a restart counted as available time

Found by a tester of the operator's tools, who cut a link while one of its nodes restarted.

**Cause.** Up to 5 s of an outage before and after a node's own are attributed to the node. They left `down_s`, but stayed in `monitored_s`.

**Fix.** They are `unknown_s`.

**Test.** `TestLinkOutageBesideARestartIsNotAvailableTime`.
