# Two SRT callers displaced each other without end

A tester of the connectors found it, with a latency of 500 ms or more. Nothing arrived.

A sender counted as active only when SRT released a message, so it timed out during its first latency. It now also counts as active while
packets that have arrived wait for their release. Test: `TestSenderWhoseMessagesWaitForTheLatencyIsNotDisplaced`.
