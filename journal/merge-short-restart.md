# A merge lost a restart that stepped back by less than 150 ms

- **Found by** the merger's author, who recorded it in `input-health.md`.
- **Cause.** The new run waited on probation for 150 ms of silence. Its sequence numbers reached the flow before that, and the packets on probation were dropped as late, without a discontinuity.
- **Fix.** A run on probation that leads into the flow's next number, with other timestamps than the flow had, is a restart.
- **Limit.** A step back by one packet is a lone outlier. With the same timestamps too, the packets are copies.
- **Test.** `TestRestartThatStepsBackBrieflyLosesNothing`.
