# An unread body blocked a follower's other requests

A tester of the API sent a wait for events with a 2 MiB body through a follower. Another client's create took 19 s.

**Cause.** The leader never read the body, which filled the flow-control window of the follower's only HTTP/2 connection to it.

**Fix.** The follower refuses a body on such a route, and the leader reads every other body before it waits for anything. Reads, changes and
the nodes' reports each have their own connection, so unread responses and many waits cannot delay the other two either.

**Tests.** `TestEveryRouteRefusesWhatItWouldIgnore`, `TestBlockedReadsOfAFollowerBlockNoChange`.

**Cost.** Up to three connections from each follower to the leader, in place of one.
