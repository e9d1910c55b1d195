# A URL moved before a restarted gateway could play

A tester of the moves gave a site's URL to a gateway 1 s after its restart. With `latency_ms` 5000, 2 s were lost.

**Cause.** The holder gave the URL up after 2 s, but the owner's buffer fills only in one latency.

**Fix.** The move's timeout includes the latency.

**Test.** `TestOutputWithALongLatencyMovesToARestartedGateway`.
