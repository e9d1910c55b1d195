# A stream lost its start while an ended one still had its source port

- **Found by** a tester of the connectors, with back-to-back bookings that had one `localport` and different destinations. The second lost 0.3 to 1.1 s.
- **Cause.** The managers compare the source ports of concurrent streams only. The gateway ordered outputs by their destination, so the second failed to bind, and dropped its messages until a retry.
- **Fix.** Endpoints that conflict by a source port share a schedule, so the later one queues its messages, as at any handover.
- **Test.** `TestOutputWaitsForTheSourcePortOfAnEndedStream`.
