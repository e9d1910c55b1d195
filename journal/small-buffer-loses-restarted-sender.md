# With a small `buffer_size`, a restarted encoder had a silent gap

A tester of the connectors lost 45 messages. The option also limited the datagrams that wait for the previous sender's timeout.
That limit now follows the stream's rate. Test: `TestRestartedSenderLosesNothingWithASmallSocketBuffer`.
