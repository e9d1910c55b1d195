# Taking CPU time from all nodes

`slow` stops one node with signals. Overloads with a common cause need a fault that hits all nodes, and leaves the
scheduler to decide who suffers.

- A cgroup quota throttles all nodes together at the end of each period, which is a series of pauses and not a loss of cores.
- Busy threads in the launcher compete only within its session, because of autogroups. A small cluster has a session for each node.
- Chosen: one `sh` loop for each core, pinned, in its own session, with -19 as its nice value and that of its autogroup. The loops wait on a pipe,
  so all start together however slowly a loaded host forks. Only this option was built.

The benchmark applies the fault from outside the launcher, at a progress line, so an older build gets exactly the same one.

Duplicates are counted at the receiver, and a feed can arrive first, which makes the primary's copy the duplicate. So a copy counts
only if no standby feed has passed its sequence number. The share of feeds is a gauge that is read once a second, which costs the packet path nothing.
