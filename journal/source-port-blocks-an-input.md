# An output's source port took the port of a booked input

A tester of the connectors found it. The booking failed at its start. Source ports were compared only with the nodes' addresses.
A new URL is now compared with those of every concurrent stream at its gateway.
Test: `TestEndpointsThatCannotWorkTogetherAreRefused`.

Another tester extended a booking across a later one with its source port, which then delivered nothing. New times are now compared
with the streams that they make concurrent. Test: `TestExtensionCannotOverlapABookingWithItsSourcePort`.
