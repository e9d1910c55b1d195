# A multicast loop was admitted if only one URL named its interface

A tester of the connectors found it. The loop check required equal interfaces, where the check for shared outputs lets a missing one match any.
Both now use the latter rule. Test: `TestEndpointsThatCannotWorkTogetherAreRefused`.
