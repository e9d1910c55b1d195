# One stalled interface blocked every link

## Problem

A datagram counts against its socket's send buffer until the interface has sent it. An interface that stops, as under PAUSE
frames, keeps up to 1,000 packets. With the default `wmem_max` those filled the node's only socket, so hellos on healthy
interfaces failed with `EAGAIN` and every link went down. The link window does not prevent it, because hellos are exempt.

## Options

The time of one send on loopback, receiver's softirq included, to 12 destinations in turn. Median of 300 alternating
rounds on a shared Zen 5 virtual machine. "Cold" follows a walk over 64 MiB, which resembles 200 nodes on one host.

| Sockets | A hello, µs | Ten packets | A hello, cold | Ten packets, cold |
| --- | --- | --- | --- | --- |
| One, with `sendmmsg` | 4.6 | 6.9 | 8.1 | 11.7 |
| One for each link, in a `SO_REUSEPORT` group at both ends | 5.8 | 7.3 | 11.2 | 14.6 |
| The same, connected | 5.2 | 6.6 | 10.5 | 13.5 |

I expected the connected socket to win, because it skips the route lookup. It saves 0.6 to 1.1 µs, and loses more to a system
call and a cold socket for each link. It would also take its peer's datagrams, so a node would read from every socket.

## Choice

The node keeps one socket. When that refuses a send, a second socket on the same port takes it, and a new one replaces the second
when it is full too. Closing a socket leaves its datagrams in their queue, so only the interfaces' queues limit what waits.
This needs no state for a destination, covers replies to unknown peers, and costs nothing until a buffer is full.

`SO_REUSEPORT` is set only then, so a second process still fails to bind the port. A one-instruction filter keeps all arrivals
on the first socket. It can be attached only after the first bind, so a few datagrams may be lost once in a process's life.

With a stalled circuit at 40 Mbit/s, the stream lost nothing and its gap was 17 ms.

## A short read

`recvmmsg` also returns early at an ICMP error, and reports that at the next call. The node took the short result for an empty
socket. A separate socket for sending would keep those errors away, but needs the group above for every arrival. The node now
reads until `EAGAIN`, which adds one empty call to an iteration.
