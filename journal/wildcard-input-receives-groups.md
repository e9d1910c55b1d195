# An input on a wildcard address carried another stream's multicast group

A tester of the connectors found it. The input took the group's datagrams, rejected its own encoder, and was `good`.

Linux gives a wildcard socket every group on its port that any socket has joined, unless `IP_MULTICAST_ALL` is off. Only group sockets
turned it off. Now every socket of an input or output does, SRT's included. Test: `TestWildcardInputGetsNoGroupOfAnotherStream`.
