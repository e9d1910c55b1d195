# A decoder's replies hid its closed port

A tester of the connectors sent 600 RTCP reports to a UDP output, and closed the decoder. The receiver stayed `on-air`.
The unread replies had filled the socket's receive buffer, to which Linux also charges ICMP errors. A socket filter now discards them.
Test: `TestRepliesOfADecoderDoNotHideItsClosedPort`.
