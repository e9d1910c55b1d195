# Loss degrades a link, and never takes it down

**Problem.** A link went down after 250 ms of loss above 8%, and stayed down while it lasted. That suits one bad link beside a good one.
With loss on both uplinks it cut the site off, although repair would have mended either.

| 8 Mbit/s, 30 ms, latency 2 s (`BenchmarkLossyUplinks`, one run each) | 10% | 15% |
| --- | --- | --- |
| `dbaeebd`, two uplinks | 10.8% delivered | 1.7% |
| Loss only degrades | 100% | 100% |
| `srt-live-transmit`, one link | 99.99% | 100% |

**Options.** Keeping only a site's last link up needs both ends to agree which one that is, and says nothing about the last path inside the backbone. It was not built.
A degrade already starts the detour and keeps both paths, so the down state added nothing but the spare's higher class. Altered payloads still take a link down.

**The MTU test** took down a link with 30% loss, whose probes had all been lost by chance. A link that was already degraded for loss now only stays degraded.

**The window** stalled a working direction when the other lost most Acks. It is now open while the local loss test is elevated, unless the node is overloaded and so causes the loss itself.

## Repair requests to an overloaded parent

A child repeated each request up to eight times within a round trip, although the parent lacked the packet too. In `TestAnOverloadedParentGetsFewRepairRequests`:

| Variant | Bytes for each hole |
| --- | --- |
| Before | 423 |
| Repeat only after a loss on the link, or after 450 ms | 67 |
| Never repeat | 51, and the parent gives the holes up |
| The second, with the first requests of 8 ms in one datagram | Below the limit of 60 |

Holding back the first request too was rejected: a relay repairs a standby feed only when a child asks.

## A late peer was diagnosed as `mtu`

With 1,303 processes on saturated hosts, links that stayed down logged `reason=mtu` 59 times. A peer sends probes only while it hears this end, so a late one sends hellos alone.
A dropped probe leaves a gap in the counter, and the diagnosis now requires that gap.
