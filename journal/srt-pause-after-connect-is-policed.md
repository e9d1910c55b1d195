# A pause of the gateway just after an SRT encoder's first packet caused policer drops

- **Found by** a tester of the connectors: a pause of 2.5 s, 0.3 s after the first packet, dropped 100 acknowledged messages of a compliant sender.
- **Cause.** The input took the origin of its arrival times from when it read the first packet. If that was overdue, all overdue packets got one arrival, like a burst.
- **Fix.** The origin is that of gosrt's own clock. This replaces the correction for a first packet that the path had delayed.
- **Test.** `TestLateReadOfTheFirstPacketKeepsTheSpacing`.
