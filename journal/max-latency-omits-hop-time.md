# `max_latency_ms` omitted the time in the relays

**Found by** a tester of the delivery. Across seven busy relays, every message was 11 ms later than `max_latency_ms` 200.

**Cause.** The gateways share no clock, so a receiver takes its fastest message to be as old as the planned path delay. That counted only
the links. The time that even the fastest message spends in event loops was added to every message's latency.

**Fix.** Under `max_latency_ms`, the table's path delay includes 2 ms for each hop, the batch interval of a busy relay. Admission is unchanged.

**Test.** `TestMaxLatencyHoldsAcrossManyBusyRelays`.

**Cost.** On idle relays, such a stream plays up to 2 ms for each hop earlier than its `latency_ms`.

**Open:** on four cores, two of five reruns at `8bf4d9c` still had a median of 203 and 205 ms against a limit of 200. No test shows that yet.
