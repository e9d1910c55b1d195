# An output's source port took the port of a booked input

A tester of the connectors found it. The booking failed at its start. Source ports were compared only with the nodes' addresses.
A new URL is now compared with those of every concurrent stream at its gateway. A change of times alone is not checked again.
Test: `TestEndpointsThatCannotWorkTogetherAreRefused`.
