# The managers' time

## Problem

Each manager sent its own clock to the nodes that watch it, and a node follows the highest recent sample. One sample from a clock
that was an hour fast ended a booking. A leader with that clock would also delete the booking for every node, and a clock that is months
fast would expire the history.

## Options

| Option | Why not |
| --- | --- |
| Nodes take the median of all managers | A node watches one manager. It would need two more connections, and the leader would still be wrong |
| The leader's time, in the log | The wrong clock can be the leader's |
| A manager with a wrong clock stops serving | One wrong clock and one dead manager would lose the quorum |
| Exchange clocks with the state hashes, once a second | A restarted manager serves watches before its first exchange |
| Exchange clocks in each replication frame | Chosen. No manager can lead or serve a watch before it has a frame from a majority or from the leader |

A manager uses its own clock if a majority is within 1 s of it, and otherwise a clock that has such a majority. A median would always
lag by a network delay and lose Go's monotonic reading, for no gain while the clocks agree. The selection runs at each reading, so a step of
the host's clock never shows. The clock of a dead manager keeps its vote, on the monotonic clock.

Two clocks that disagree, with no earlier agreement, cannot be decided. The managers then use the earlier one, which may start a booking late but ends none early.
They mark that time as not agreed, and a node never steps to such a time. That also protects a new node from a manager of `79b422b`.

A Go process ignores libfaketime, and a time namespace does not cover the wall clock. So the tests run the managers in the test's process with another clock, beside
real relays and gateways.

## A blocked API port

With only the leader's API port blocked, Raft kept that leader and no request reached it. The first design had the followers probe that port and
the leader step down. That needs a timeout that load can exceed, and a rule against electing the same manager again. Followers now forward to the
leader's Raft port, so a leader that they can follow is one that they can reach. There is nothing to detect. A client that tries the blocked address first loses its
2 s connection timeout. A leader of `79b422b` does not announce this in its frames, and gets requests on its API port as before.
