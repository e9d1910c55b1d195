# Compression between the hosts of an emulation

## Problem

Palomar's peak delivers 152 Gbit/s. That fits no single machine that we have, and each of our hosts sends about 1 Gbit/s.
But all of that traffic is probes, and a probe's body is a copy of a part of one table of 9 KiB.

## The cipher

A ciphertext does not compress.

| Option | Result |
| --- | --- |
| The emulator decrypts at one host and encrypts again at the other | Not built. The stream's key travels under the link's key, so the emulator would need both, and two more cipher passes for each hop between hosts |
| No cipher | Not built. It would flatter the gateways, and hide an altered payload |
| **The real cipher and tag, with the payload in place of the ciphertext** | Chosen. The source pays one more copy, and a receiver seals in place of opening |

The code for that is `bundle.ReadableMode`, in the emulator. The engine only has a hook, which no setting, flag or table reaches, and the
linter forbids production packages to import the emulator. A node with the standard cipher rejects such a payload.

## Finding the body

A first prototype expected one message of 1,316 bytes at a fixed distance from the datagram's end. Any other size, a
packed or a fragmented message would have crossed whole, and a change of the wire format would have ended the saving unnoticed.
The encoder now is an LZ77 with the table as its only dictionary: it looks up a word at every 32 bytes and extends the match both
ways. It is exact for any input by construction. [The runs at full size](full-size.md) halved its cost.

## Time

A host's packet rate is limited too, so a bundle waits for more datagrams. Each datagram carries the time at which its node sent it,
and enters the emulated link at that time. The link's queue and policer thus see the node's own pacing, not the bundles.

- The hosts' clocks can drift by milliseconds in a run, so the cluster's clock is too coarse. Each socket follows the lowest offset that it has seen from each host.
- The prototype moved the entry time of a late bundle forward, so that the node would not take the delay for its own lag. After a stall of the
  hosts' network, that puts the whole backlog into the link's 50 ms queue at once. Now the link gets the true time, and only the arrival time that the node sees is moved.
- The prototype did not record delays between hosts, and had gaps that no stall explained. They are now recorded. A token bucket that held one
  host's interface for 150 ms showed as the worst gap's cause, with transits of 111 ms.
- Bundles were first sent 1.5 ms after their first datagram, which gave each neighbour its own timer. They now share the multiples of 2 ms.

## Measurements

The small topology with the demo's 12 streams, on three network namespaces that shared two cores with other work. Two runs of each, alternating:

| Rate scale | Bundles | Sent by the hosts, Mbit/s | Nodes' cores |
| --- | --- | --- | --- |
| 0.5 | None | 240; 232 | 1.13; 1.16 |
| 0.5 | After 1.5 ms | 24; 24 | 1.36; 1.26 |
| 0.2 | None | 96; 87 | 1.25; 1.21 |
| 0.2 | At multiples of 2 ms | 15; 14 | 1.18; 1.26 |

The saving is lower at the lower rate, because hellos and the managers' traffic do not shrink. The two timers were not compared at one rate.
