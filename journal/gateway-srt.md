# Gateway: SRT on gosrt

## Problem

On gosrt v0.14.0 the driver read three unexported fields, blocked the library through its logger, and
guarded its parser with a socket filter. Real peers still failed. Against srt-live-transmit 1.5.1:

- `tlpktdrop=0`, `nakreport=0` and `tsbpdmode=0` never connected, in any of the four roles.
- A caller never connected over a 600 ms round trip, and no role survived a lost response.
- With `mss=1300`, each 1,316-byte message arrived as two.
- A closed output lost its last latency of messages.

## What the upgrade to v0.19.0 gave

| Behaviour of v0.14.0 | In v0.19.0 |
| --- | --- |
| Truncates and parses an oversized datagram; a tiny MSS wraps to 4 GiB | Fixed. The socket filter is gone |
| A caller keeps the default socket buffer | Fixed |
| `Write` returns `io.EOF` for a full queue, and repeats bytes afterwards | Fixed. The retry loop is gone |
| Wrong key on a retransmission, a plaintext downgrade, a listener's panic | Fixed, by its changelog |
| A listener ignores a repeated conclusion | Fixed |
| No bound on the receive buffer | One bound for each listener. Our monitor stays: it follows the stream's rate, and makes a peer whose clock has jumped connect again |
| Requires optional flags; sends each request once; hides some rejections | Unchanged |
| Discards waiting packets on a shutdown or an ICMP error | Unchanged |
| Sends each packet as a whole message | Unchanged |

## Options for the rest

Reflection cannot change a handshake, and the library accepts no socket of ours. A fork would be an
SRT implementation to maintain, and libsrt needs cgo. A UDP proxy on loopback sees every datagram
through the public API alone, so it replaces the reflection and the logger hook too.

An earlier proxy, for callers only (840d804), had lost to reflection (632701f): 0.30 to 0.33 against 0.43
to 0.45 Gbit/s for each core, and heavy loss in gosrt's small socket buffer. The upgrade removes the
loss. The cost remains. `BenchmarkEndpoints` at 200 Mbit/s, three alternating runs on 32 cores, in Gbit/s
for each core of the whole gateway:

| | `c0872c7` | With the proxy |
| --- | --- | --- |
| Listening input | 0.40, 0.44, 0.45 | 0.35, 0.32, 0.32 |
| Listening output | 0.42, 0.45, 0.47 | 0.33, 0.31, 0.32 |
| Calling input | 0.44, 0.47, 0.49 | 0.33, 0.34, 0.33 |
| Calling output | 0.47, 0.57, 0.52 | 0.32, 0.33, 0.32 |
| UDP input, as a control | 1.54, 1.75, 1.61 | 1.18, 1.21, 1.21 |

The control shows that other changes between the two commits cost 0.2 core-seconds for each gigabit.
That leaves 0.6 to 1.0 for the proxy and the upgrade together, which were not measured apart: at most
0.02 cores for a 20 Mbit/s stream. An encoder that cannot connect is worse. [Batching](event-loop.md#events-and-a-batch-interval) has since recovered most of that.

## A message in several packets

An input joins the packets by their position flags. For an output, the first design marked them as
SRT's specification says: first, middle, last. That works until SRT fails to recover one part.

| Design | libsrt 1.5.1 after one unrecovered part |
| --- | --- |
| Flags as specified | Delivers nothing more (20 s observed), and stays connected |
| The same, with drop requests by message and by sequence number after the latency | The same. The guess that SRT's own mechanism would clear the buffer was wrong |
| Disconnect a stalled peer | Not built: one lost packet would end the decoder's connection |
| Every part has the flag "first", and a missing end is replaced by one byte | Goes on, with one truncated message. Chosen at first |

The second design is in "Connect SRT peers through a handshake-correcting proxy", and "Keep a libsrt
receiver running after a lost message part" removes it. libsrt reads from a packet with the flag "first"
to one with "last", so the chosen flags still join the parts, and a part without its predecessor is
valid. Parts are multiples of 188 bytes, so that a decoder can use such a part. A missing end stalls the
peer until gosrt gives the packet up, after the latency or 1 s, whichever is longer.

## A decoder that stalls

The padded design put bytes on air that no encoder had sent, and passed a message's tail for a whole one. It is in 79b422b, and aeb23f7 replaces it
with the specified flags and a disconnection. One unrecovered part now costs the latency plus 1 s and a reconnection, instead of one altered message.
That affects only a decoder whose `mss` is below its messages.

A sender cannot see which packets the peer skipped, because the peer acknowledges them. It can see the end of the peer's window, the acknowledged number plus
the free buffer, which advances only as the peer delivers. The same test finds a peer with `tlpktdrop=0` that waits for a dropped packet.

That alone failed in all four cases with `tlpktdrop=0`. After one drop request, libsrt 1.5.1 sent nothing more, not even a keepalive, and did not reconnect
in 20 s. The proxy now withholds drop requests from such a peer, and all four resume. srt-live-transmit exited instead of reconnecting
in 2 of 16 disconnections after a lost part, so the tests restart it.

With error correction or AES-GCM the flags cannot be changed, and the parts went out as separate messages. They are now a counted drop with the cause. A refusal
at the handshake would also have turned away streams whose messages fit. An input had the same fault: gosrt marks a rebuilt packet as a whole message.
The reassembler now takes its position from its size.

gosrt cannot release packets ahead of their time, so a [replaced input](replaced-srt-input-discards-its-latency.md) stays for its latency.

## Stream ids

A listener compared only the key `r`, so `#!::unit=1,name=cam1` required nothing. It now requires every
key. An empty value, a repeated option and `?pkt_size=1316?streamid=a` also removed a restriction
silently. Only the manager refuses those, and only in a new URL, so that stored streams stay on air.

No pattern tells a stream key from a camera's name. So viewers see no stream id, and operators, who must
configure the encoder, see only short names.

## What is left

- SRT costs several times as much CPU time as UDP, although [only the handshake](srt-output-cost.md) still crosses the loopback interface.
- gosrt drops what exceeds its [enlarged read queue](srt-stall-overflows-read-queue.md), which a stall of 1.7 s fills at 200 Mbit/s.
  The loss is counted in `socket_drop_count`.
- gosrt has no rendezvous mode and refuses peers of SRT 1.3.0 to 1.4.0. Both refusals name the cause.
