# The launcher

## Problem

`up` and `emulate` start up to 203 processes, possibly on several hosts, apply faults at exact
times, and must leave nothing behind, whichever way they end.

## One path for one host and for several

The launcher calls its own host through `net/rpc` over an in-memory pipe, exactly as it calls a remote
one over TLS. An interface with a local and a remote implementation would have doubled twelve
methods, and the remote half would have run in one test only.

Relays and gateways inherit a socket pair for link faults and measurements. Routes on their TLS
control endpoint were the first plan. The socket pair needs no further credential, and delivers the
link faults before the node sends its first packet, so a restart does not heal a cut link for a moment.

## Placement

Nodes are sorted by the difference of their delays to the two ends of the network, and that order is
split by capacity. On Palomar's topology (`go test -v -run AssignHosts ./internal/emulation/cluster`):

| Hosts | Share of link capacity between hosts | Expected for a random assignment |
| --- | --- | --- |
| 2 | 3% | 50% |
| 4 | 8% | 75% |
| 8 | 19% | 88% |

That left too little to gain from a graph partitioner.

## Ports

A port from `bind(0)` is in the ephemeral range, where any outgoing connection can take it while its
node is down. Nodes use 10240 to 16383 instead. Testing that a port is free does not keep a second
launcher from choosing it, so each launcher also holds an abstract Unix socket named after the
address. Unlike a lock file, it needs no cleanup after SIGKILL.

## No process left behind

Each node has `Pdeathsig` SIGKILL, which also ends a paused node. A node that only watched its socket
pair would not notice while paused. The kernel ties that signal to the thread that forked, so one
locked thread waits for each process. Each node has its own session, so Ctrl-C reaches only the launcher.

## Stale disks

Copying a live bbolt file gives a corrupt disk, not an old one, and pausing a node to copy it would
be a fault of its own. The copy is taken before each start on an intact disk. The cost is that the
first stale disk of a relay is empty, and that of a manager is the bootstrapped one. A test that
needs a later state restarts the node once before.

## Wrong guess

Every fault first waited for a listing of the streams, on connections that were opened only then.
The leader kill that `small-peak.jsonl` puts at 0.1 s came at 0.26 to 0.41 s on a loaded machine,
after the request burst that it is meant to hit. Faults on managers now skip the listing, and the
readiness check opens the connections.

## What the process tests found

The test of a path that drops only full-size datagrams passed three times and then failed: the link
went down for `timeout`, not `mtu`. On a busy link each full-size probe postponed the next small hello,
so the peer heard nothing. The test in virtual time missed it because both of its directions were busy,
which spaces the probes further apart. A probe no longer postpones a hello.

## Each relay's failover, timed from outside

Three runs of `BenchmarkRelayFailoverGap` on two AMD EPYC cores, with a 4 ms loop period, gave worst
gaps of 113, 112 and 124 ms, always for `chi`. The other relays had 75 to 107 ms. The machine had a
load average of 37 to 54 from other work, with the test's session at nice -15, and gaps without a
fault reached 54 to 56 ms. Restarting a relay gave gaps of 108 to 121 ms, which is not explained: on
the tests' small mesh a resume or a heal shows about 12 ms. An earlier run, with the sender at normal
priority, gave 180 ms for `chi`, 208 ms without a fault and 771 ms during a restart.

The same streams and kills under `emulate --outside-streams 10` gave 77 to 97 ms, 41 ms without a
fault, and 31 to 81 ms in the 6.5 s after each restart. A return from a shorter path to a longer one
would show as such a gap, and so would the load. A run on an idle machine would tell them apart.
