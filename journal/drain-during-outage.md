# A drain moved a stream's protection to a dead relay

A tester of the core drained one of three relays while another was down. The stream's backup moved to the dead relay, and the drain
reported `safe_to_power_off` and no exposed stream. The next failure took the stream off air, although the drained relay still ran.

**Cause.** The move was judged on the full topology, and the drain's report ignored a stream that had left the target.

**Fix.** A stream keeps its base plan, with a bypass, if the move would expose it to more failures during the current outage. The drain lists it as exposed,
and it moves after the recovery. With `allow_exposed` it moves at once, and is listed too.

**Test.** `TestDrainDoesNotMoveProtectionToAFailedRelay`.
