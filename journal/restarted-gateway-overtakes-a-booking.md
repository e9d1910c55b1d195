# A restarted gateway sent a booking ahead of its predecessor

- **Found by** the combined schedules, in seed 20452. A site lost the last 1.2 s of a booking, and got one message out of order.
- **Cause.** A gateway that restarted at a handover had none of the earlier booking's messages, so that booking was over there as soon as its end signal arrived. The partner was still playing it out.
  An update had given the later booking a new lease, which went to the restarted gateway.
- **Fix.** A standby that lacks messages keeps an ended stream's intervals until its partner has sent them, for at most the latency plus 300 ms.
- **Test.** `TestRestartedGatewayWaitsForTheBookingThatItsPartnerPlaysOut`.
