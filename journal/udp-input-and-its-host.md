# A UDP input and its host

## Unrelated routes

Each multicast input had a netlink socket, and joined again after any notification while it was idle. With changing routes, 200 idle inputs did that twice a second on the event loop.

| Option | Verdict |
| --- | --- |
| Filter the notifications | An input without `interface` depends on any route that covers its group, and on rules. A full socket loses the details |
| Join again on the same socket, and expect `EADDRINUSE` | One call, but on the event loop, and it can wait for the kernel's routing lock |
| Compare with `/proc/net/igmp` | A read during another join can skip a group, and a unit may hide the file |
| One goroutine looks up each distinct selection twice a second | Chosen. Its cost does not depend on the rate of changes |

Comparing indexes misses an interface that returns with its old index, so the goroutine also reads deletions of links. It does not see an MTU that is briefly too small for IP, which also ends memberships.
With 200 idle inputs and 200 route changes a second, no input left its group, and a live stream's longest gap was 10 ms.

## Small datagrams

The kernel charges a socket for each datagram's whole buffer: 832 bytes for 188 on loopback, and typically 2,304 behind a network card. The input requested payload bytes, and held half of its documented time.

- Requesting for the smallest datagram always would let every input hold many times 2 s of stale content after a long stall.
- Measuring the charge with `SO_MEMINFO` races with arrivals, and underestimates.
- Chosen: the mean size of 16 datagrams, and 2,304 bytes for each. Nothing changes from 1,152 bytes up. A driver that uses a page for each packet still holds less, as does a stall before the 16th datagram.

A warning for each buffer below its request would appear on most streams of a host with a low `net.core.rmem_max`. It appears once such a buffer has overflowed.
