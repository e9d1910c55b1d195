# A booking on a drained gateway had no warning

**Found by** a tester of the drains. A booking that started in 2 s was admitted with its only input at a gateway that was safe to power off. Its answer did not mention that.

**Cause.** Only a stream that starts at once is refused, because the drain may end before a later start. The drain listed the booking as blocked, but the booking did not name the drain.

**Fix.** A stream has a warning for as long as it depends on a drained gateway, by the same rule that the refusal uses. A refusal was rejected: a restart of
30 s would refuse the bookings of the next hour, which the previous release admits.

The refusal also spoke of the "site's only outputs" when the site had another output under its own id. It now names the gateway's own outputs.

**Test.** `TestBookingThatDependsOnADrainedGatewayHasAWarning`.
