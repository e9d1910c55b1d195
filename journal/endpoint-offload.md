# Offload at inputs and outputs

## Problem

The kernel counts a dropped GRO batch as one drop, and a queue that splits a GSO batch reports none of the parts that it drops. A link
probes GSO with its peer before it uses it. A decoder answers no probe, so an output on a host with broken GSO was green and off air.

## Options

Calling the counts lower bounds is enough for links. For outputs, a URL option would have left the unsafe default. Inputs and outputs now use neither GRO nor GSO.

`BenchmarkEndpoints` at 200 Mbit/s, in Gbit/s for each core, three alternating runs on a busy 32-core machine. The builds differ only in offload.

| | With offload | Without |
| --- | --- | --- |
| UDP input | 1.72, 1.18, 0.97 | 1.08, 1.39, 1.19 |
| UDP output | 2.17, 1.37, 1.16 | 0.93, 1.16, 0.98 |
| SRT input | 0.36, 0.36, 0.30 | 0.30, 0.30, 0.36 |
| SRT output | 0.36, 0.36, 0.29 | 0.25, 0.25, 0.27 |

An output's median falls by 30%. The benchmark's sender had no GSO in either run, so the input rows show only the noise. A paced output
of 25 Mbit/s has two or three datagrams in a millisecond and should lose less, which was not measured.

## Errors of an output

Adding `ENETUNREACH` to the list of errors would not have been enough. `sendmmsg` discards an error that fails any but its first message, and
at 79b422b even "host unreachable" vanished when only a batch's first datagram drew it. The output now reads the socket's error queue.

A multicast output could watch the host's interfaces as an input does, but each unrelated route change would then change its source port.
It sends the first message of a batch alone instead, and after a failure again on a new socket.
