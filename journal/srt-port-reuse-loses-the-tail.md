# Reusing a deleted stream's SRT port lost the end of that stream

A tester of the connectors found it. The new listener closed the old socket, and the decoder discarded what waited for its latency.

The new listener now joins the open socket. If its options differ, it waits until the old decoders are done, which is their latency plus 250 ms.
Test: `TestClosedOutputDeliversItsLastMessageWhenItsPortIsReused`.
