# An IPv6 multicast input received its group from every interface

A tester of the connectors joined `ff15::1` on two networks for two streams. Both carried the first network's encoder.

We had assumed that `IPV6_MULTICAST_ALL` works like its IPv4 namesake. Linux matches an IPv6 membership by the group alone. The socket is now
bound to its interface, which is that of the route if the URL names none. Test: `TestOneGroupOnTwoInterfacesStaysSeparate`.
