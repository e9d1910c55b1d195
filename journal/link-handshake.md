# A handshake that forged datagrams cannot disturb

## Problem

Tests against `c0872c7` showed five faults of its sessions:

| Test | Result on `c0872c7` |
| --- | --- |
| A request of zeros from the peer's address, ahead of each real one | No link after 5 s. The rate limit counted the forgery |
| `VerifyPeer` starts to fail | Up after 190 s. Rekeys failed, and the old key never expired |
| Wildcard listeners, configured as 127.0.0.2 and 127.0.0.3 | `starting` for good. The node found a session by source address |
| A path with MTU 1450 | `starting`, with no log line |
| The two tables have MTUs of 1300 and 1500 | No link after 5 s, so an old table could never have been replaced over it |

I had not expected the last one. Also, only the lower id could start a handshake, frames had no length, and a
node without a table could talk to nobody.

## Options

The first message of Noise IX proves nothing: its certificate is public. I weighed these on paper and built only the last.

| Option | Why not |
| --- | --- |
| Noise IK, as in WireGuard | The initiator needs the peer's static key beforehand. Keys rotate, and an old table has old ones |
| Sign the request | A recorded request stays valid. WireGuard's timestamp needs a clock that never steps back |
| A few pending keys for each session | Enough forgeries evict the real one, and a node without a table would create state for anyone |
| A state cookie and a third message (chosen) | Each repeated request costs the public-key work again, so retries wait for a round trip |

The third message costs no time, because the initiator already had to use a key before the responder would. With 5 ms of delay a
link is up after 58 ms of virtual time, against 63.

**Simultaneous open.** A tie-break would act on the peer's unauthenticated request, so there is none. Both handshakes finish, and
the ends may send under different keys. With one previous key, the next rekey would drop the one that the peer still uses, so a session keeps three.

**The session index** must be in the response, before a session may exist. It is the first free value after a hash of the
link's name, so the confirm computes the same one. To keep the header at 12 bytes, the key id gave up one byte and the counter one.

**Addresses.** WireGuard follows the source of each authentic datagram. After a simultaneous open on two paths, each end would adopt the
other's path, for ever. A path therefore belongs to a key. The price is that a NAT that changes its port in mid-session fails the link once.

**Counters outlive a session.** A link that is removed and added within a cookie's 10 s would otherwise accept a replayed confirm, and reuse nonces under its key.

## What failed

- My first version made a link's start cost 40 scalar multiplications, against 16: two handshakes, a replayed request for each response, and
  a library that derives the public key in every operation. Passing it `crypto/ecdh` keys leaves 20.
  `newTestLink` now takes 1.24 ms of CPU time, against 1.09 on `c0872c7` (one run of 100 each).
- The first MTU diagnosis read the size that hellos announce, but that excludes probes, and its test failed. It now notes hellos without probes,
  unless the peer's requests show that it does not hear us.

## The socket

Linux reports a drop in the interface's queue only with `IP_RECVERR`. Behind a full `tbf` queue, `c0872c7` counted none of 50 datagrams. The option
also makes each ICMP error fail the socket's next call, whatever its destination, and charges it to the receive buffer. That happens
exactly when a neighbour dies. So a send is tried four times, and the reader empties the error queue. `SndbufErrors` in `/proc/net/snmp`
would have been simpler, but counts every socket of the host.

A link uses segmentation offload only after a segmented pair of probes has been acknowledged. Turning it off on loss instead would have cost a failover first.
