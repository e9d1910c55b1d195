# A gateway with a backlog kept the lease of a new output

**Found by** the simulation: in combined schedule 6329, a site's output was added while one gateway was catching up, and began 600 ms late.

**Cause.** The first gateway takes a new lease without a comparison. Its partner replaces it only if its progress stops. That advanced,
through the backlog that preceded the output's start.

**Fix.** In the first term, a standby whose messages have been due for 150 ms claims the lease, whether or not the holder advances.
Doing so in every term would move a lease back and forth, because the new holder starts with the same delay.

**Test.** `TestAGatewayWithABacklogGivesUpANewLease`.
