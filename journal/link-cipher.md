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

## Choice

Encrypt at each hop. Cache misses and scheduling had far more to give
([forwarding-cost.md](forwarding-cost.md)). The cost is that relays see the payload.
