# A deletion cut off an SRT input with a long latency

A tester of the connectors lost the last 1.2 s at a latency of 5 s. The managers' timeout for the drain omitted SRT's latency.
They do not know what the encoder has negotiated, so it now includes the highest that a gateway allows for. Test: `TestDrainTimeoutCoversTheLatencyOfAnSRTInput`.
