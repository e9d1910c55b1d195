# Gateway: SRT on gosrt v0.14.0

v0.14.0 is the newest version that the module proxy offers. Reading its source gave this list.
"Shown" means that a test fails when the guard is removed.

| Behaviour of gosrt | Guard |
| --- | --- |
| The receive buffer has no bound. A peer whose timestamps jump ahead fills it | A monitor closes that connection at a limit that follows the rate and latency |
| On Linux an oversized datagram is truncated and then parsed. It did not stop the listener | A socket filter drops it (shown) |
| A handshake with a segment size below 44 is rejected without a `return`, and its payload size wraps to 4 GiB | The same filter |
| It sets `SO_REUSEADDR`, so a second listener binds a port that is in use | The option is cleared before the bind (shown) |
| A peer's shutdown discards the packets that wait for their latency: the last 120 ms of a programme | A logger hook holds the shutdown until they are read (shown) |
| The dialer discards the same packets on an ICMP refusal, and keeps the default socket buffer | See below |
| It delivers on a 10 ms tick | Ingest times come from the packets' delivery timestamps |
| `Write` returns `io.EOF` both for a full queue and for a closed connection | Retry until the connection's context ends |
| A caller never repeats its handshake | A short timeout, then a new dial |
| It drops what exceeds its read queue of 1,024 packets | None. The loss is counted in `socket_drop_count` |

## The caller's socket

The API gives no access to it. The first design (840d804) stayed within the API by dialling through a
loopback UDP proxy. That made the caller input the slowest kind. On a busy two-core machine it also lost
most of a 200 Mbit/s stream, and `perf` showed retransmission (`handleNAK`) at 3.8% of all samples: the
proxy's inner hop still ended in gosrt's small buffer. The guess that a large outer buffer would be
enough was wrong.

632701f removed the proxy and reads three unexported fields by reflection. An upgrade that renames one
fails every caller test. Caller input in Gbit/s for each core, three alternating runs on 32 cores:

| Stream | Proxy | Direct |
| --- | --- | --- |
| 200 Mbit/s | 0.30, 0.33, 0.30 | 0.43, 0.45, 0.45 |
| 50 Mbit/s | 0.22, 0.25, 0.24 | 0.29, 0.28, 0.31 |

## What is left

SRT still costs about four to five times as much as UDP. In a profile of the whole cluster, the Go
scheduler took 17%, one `sendmsg` a packet 7%, one `recvmsg` a packet 4%, and SRT's cipher 3%. Each
received packet crosses five goroutines. Batching would need a fork of the library.

With other work keeping two cores at a load of 14, the 200 Mbit/s benchmark still lost 13 to 53% over SRT,
mostly between the output and the test's own gosrt receiver. UDP and the native protocol lost nothing. The
likely cause is the read queue, which a stall of 54 ms fills at that rate. This was not confirmed.
On an idle machine nothing was lost.
