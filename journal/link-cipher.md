# Which cipher, and where to seal

## Problem

Each hop seals and opens each packet. That is three quarters of the roofline, and 39% of the time of one
relay at 3 Gbit/s.

## Ciphers

Nanoseconds for 1,342 bytes, three runs of `internal/benchmark/roofline` on an AMD EPYC (Zen 3):

| Cipher | Seal | Open |
| --- | --- | --- |
| AES-256-GCM, standard library | 505, 485, 669 | 458, 431, 660 |
| AES-128-GCM, standard library | 452, 469, 528 | 453, 434, 487 |
| ChaCha20-Poly1305, x/crypto | 688, 705, 807 | 776, 744, 794 |

I expected AES-128 to gain a quarter. It gains 4% at the median, because GHASH is most of the time.
Links use it, with the first half of each key from the handshake.

AEGIS is not measured: the module proxy refused both `ericlagergren/aegis` and `aegis-aead/go-libaegis`.
Go 1.26 has no VAES version of GCM, and the project writes no cipher of its own.

## Where to seal

From the median times of the same benchmark. I measured these primitives, and built only the first design.

| Design | Each hop, ns | Extra at a receiver, ns | Mean for a hop at Palomar, ns |
| --- | --- | --- | --- |
| Encrypt at each hop | 922 | 0 | 922 |
| Encrypt at the source, authenticate the payload at each hop | 717 | 453 | 975 |
| Encrypt at the source, protect only the header at each hop | 197 | 453 | 455 |
| The same, and each relay also verifies the source's tag | 650 | 0 | 650 |

57% of Palomar's hops end at a receiver.

Protecting only the header would save 0.47 µs, a ninth of the 4.4 µs that a hop costs there. But a relay
would store a payload that was corrupted on the path, drop the good copy as a duplicate, and serve the bad one
to its whole subtree. That breaks reliable delivery. The last design has no such hole against outsiders. It
saves 6%, and needs 16 more bytes in each packet and a key for each stream that all its nodes share.

## First choice

Encrypt at each hop. Cache misses and scheduling had far more to give
([forwarding-cost.md](forwarding-cost.md)).

## Sealing once

Once those were taken, the cipher was 6.2 of 18 cores in Palomar's peak at a scale of 0.2 (Zen 5). The hole in
the third design can be closed without a cost on the normal path: a receiver that cannot open a payload says so in
its repair request, its parent then verifies its own copy, and the checks move upstream until they reach the link that
alters payloads. There they count as loss, and the usual failover follows.

| Palomar's creates at 0.2, one Zen 5 machine | Cores | Of those, cipher |
| --- | --- | --- |
| Encrypt at each hop | 19.1 | 6.2 (on another machine) |
| Encrypt at the source | 17.5 | 2.7 |

The gain is less than the cipher's share, because the cipher had been hiding cache misses that a copy now takes.

| How a receiver gets the key | Verdict |
| --- | --- |
| From the manager, in its table | Relays could be kept from reading. But they could then not verify either, saved tables would hold secrets, and a 32-bit epoch is too short to keep nonces unique under a long-lived key |
| In every packet's header | No state, but 1.2% of the backbone |
| One key for each source gateway | Warm in the cache, but a receiver of one stream could read the others |
| With the first packets of a branch, and on request | Built. With one such packet, its loss cost 247 resends at 50 Mbit/s, so there are three |

Encryption at each hop had also locked a removed site out at once. The source therefore replaces its key every 10 s.
Both tags have 96 bits, so a packet grew by only 8 bytes.

Four mistakes on the way:

- An altered copy that arrived first used up the datagram's counter, so the true one was dropped as a replay. An
  existing test caught it. A rejected payload now releases its counter.
- A truncated packet passed the link's check, so a path that truncates stayed up. The link's tests had stopped
  sending real packets, and the independent review noticed that. The tag now covers the payload's size.
- Every repair carried the key. Datagrams of two sizes then alternated, which cuts the kernel's batches to four
  packets just when a node is overloaded. Only a request that says "unreadable" now gets the key.
- The smaller packet moved the end of a 65,507-byte message below the fill limit, and it waited 18 ms. The old size had
  avoided that by luck. The end of a long message now leaves at once.
