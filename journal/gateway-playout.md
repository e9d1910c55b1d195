# Gateway: playout without a shared clock

## Problem

An output must release at ingest time plus a latency. The two gateways' clocks have an unknown offset
and drift, and the 32-bit microsecond timestamp wraps every 71 minutes.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Take the offset from the first packet | 100 ppm is 360 ms an hour, and a first packet that was queued adds its wait for ever |
| Average the transit times | A burst queues for up to 900 ms, and would move the clock |
| Sum each relay's residence time into the packet | Relays would have to rewrite what they forward |
| Minimum transit over 5 to 10 s, less the planned path delay | Chosen |

The offset may jump until the first release, and afterwards slews at 500 ppm, or 2% to shed more than
50 ms. Release times are computed at release, not on arrival, so a late first packet is corrected before
anyone sees it. The receiver unwraps the transit time, not the timestamp, which also works after hours
of silence.

In virtual time (`TestOutputSpacingMatchesInputSpacing`), three hours at plus or minus 100 ppm stay within
1 ms of the latency, and a 300 ms hole moves no release by more than 10 microseconds.

With real processes, on two cores of a 32-core machine, 36 faults in six runs gave output gaps of 4.5 to
12.2 ms. The longest gap ahead of the buffer was 92 to 128 ms for each stream. The floor is the event
loop's 4 ms tick. Six more runs had one gap of 24.9 ms, with the automatic latency. No message was late,
so the failover did not cause it. That run's virtual CPUs waited 0.53 s for their host, against 0.05 to
0.15 s in the other five, which suggests a stall of the sender or the gateway.

## Pacing

With `latency_ms: 0`, a filled hole releases its backlog at once: 100 ms at 25 Mbit/s is 237 datagrams,
more than a default socket buffer of 208 KiB holds. A limit in bytes a second alone would have to be tight,
and would then flatten every key frame. So the main limit is in time: a backlog is replayed at twice its
ingest speed. A loose byte limit remains for the sender's own bursts. In one run on a busy two-core
machine, a Python receiver with the default buffer got all 9,119 datagrams of a 24 Mbit/s stream through a kill.

## Tests and timing

The 20 ms limit depends on the host's scheduler, so it is behind `-max-output-gap`. The default run
requires exact delivery and that no message missed its playout time.

## Sharing the event loop

One step released up to 1,024 messages of a stream to each of its outputs, so one-byte messages to 16
outputs made steps of 16,384 writes, during which no other stream ran.

| Option | Result |
| --- | --- |
| A hard limit on a stream's writes in each second | Not built. It would drop messages while the CPU is idle, after `send` has reported success |
| A turn of 1,024 writes, or what the stream's rate earned since its last turn | Built in "Hold, drain and count every message at a gateway". A long step earned a longer one: 4,992 writes after a stall, as before |
| A turn of 1,024 writes, or 50 ms of the rate; the loop skips its sleep while work remains | Chosen |

The turn alone, with the loop still sleeping between steps, dropped 54,701 messages at 0.18 cores. With
both, 2 Mbit/s of one-byte messages to 16 outputs lost none at 0.61 cores, where `c0872c7` dropped 606,588 at 0.93.
So such a stream still uses idle CPU time. At 8 Mbit/s it saturates the loop in both versions and loses
its own messages. A second stream with a spacing of 10.5 ms then had a 99th percentile gap of 16.6 ms, against
25.5 ms. These are single runs on a busy two-core machine.
