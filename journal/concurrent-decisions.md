# Concurrent requests broke invariants that each had checked

A tester's concurrent creates got one output address. Another create got a plan through a relay that a drain had just reported as safe to power off.

**Cause.** Requests are decided in parallel. A group of creates was checked for addresses against the state before the whole group, and
nothing checked drains again. By reading, the same held for revocations, loops between two streams and the limit on streams. A change
of times alone could also close a loop.

**Fix.** `Stage` checks each command of a group against the state after the one before it. A command has a precondition, which is not
stored, for the inputs of its decision that `Apply` does not check. If that fails, the request is decided again.

**Test.** `TestConcurrentCommandsKeepTheInvariants`.

**Cost.** Staging a stream with an input and outputs repeats the search for loops. Not measured.
