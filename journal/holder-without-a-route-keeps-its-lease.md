# A pair's holder that had lost its output interface kept the lease

A tester of the connectors deleted the holder's interface. The site stayed off air beside a healthy standby.

The lease's rank saw only an error of the first open. After a failed send, a UDP output now probes its route with a connected socket, and repeats that
until the route is back, also as a standby. What fails before the handover is lost, and counted. An interface that only loses its carrier
keeps its route, unless the host sets `ignore_routes_with_linkdown`.
Tests: `TestOutputReportsALostRouteUntilItReturns`, `TestHolderWithoutARouteHandsItsLeaseOver`.
