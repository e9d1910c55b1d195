# Gateway: packing and policing

## Problem

Messages have 1 to 65,507 bytes, a packet holds about 1,400, and each packet costs 73 more on the wire.
The reservation is 1.175 times the payload rate, and part of that must stay free for catch-up.

## Options

The first two were computed, not built.

| Option | Result |
| --- | --- |
| One packet for each message | 188-byte messages cost 44% extra, so their sender gets 82% of its rate on a full link |
| Always fill packets | Lowest overhead, but a 1,316-byte message waits for the next one, and after a frame's last message for a timer |
| Send at once while a token bucket for headers (11% of the rate) allows, otherwise join | Chosen |

Measured by `TestOverheadAndDelayAtFullRate`, for an evenly paced 8 Mbit/s:

| Message bytes | 48 | 188 | 752 | 1,316 | 1,472 | 65,507 |
| --- | --- | --- | --- | --- | --- | --- |
| Overhead | 15.5% | 11.1% | 10.9% | 6.2% | 11.1% | 5.9% |
| Longest wait, ms | 1.1 | 0.9 | 0 | 0 | 1.5 | 0 |

Record headers have a fixed width. Varints would save a byte or two, but packets of equal messages
would then differ in size, which ends a GSO run. The price is that messages below about 48 bytes
exceed the reservation at full rate. No video format sends those.

## Policer

- It meters by the kernel's arrival time, so a stalled event loop does not turn a compliant sender into a bursty one.
- A message larger than the whole bucket passes when the bucket is full. Otherwise a stream below
  0.5 Mbit/s could never carry 65,507 bytes.
- A sender of 9 Mbit/s on a rate of 8 drops nothing for 8 s. The warning therefore also fires after four
  one-second samples in a row above the rate. A window average would accuse a compliant sender after one burst.
- `DisablePolicer` exists only so that tests can show that relays isolate streams unaided.

## A second sender, or a restarted one

Both appear as datagrams from a new port. Switching at once mixes an intruder into the programme.
Rejecting until the old sender times out drops the new encoder's first key frame, so the picture returns
a whole group of pictures later. The input instead holds the new datagrams, discards them if the old
sender speaks again, and admits them with their original arrival times if it does not. The wait of
0.3 to 1 s fits in the automatic playout latency.

## Multicast

Go binds a multicast listener to the wildcard address. With that binding and the kernel's default
`IP_MULTICAST_ALL`, `TestGroupsOnOnePortStaySeparate` gets the other group's datagrams. The input
creates its own socket, binds the group and clears the option.
