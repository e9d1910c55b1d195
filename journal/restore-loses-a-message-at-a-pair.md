# A restore that undid the drain of a pair's link lost a message

- **Found by** the simulation, in 1 of 300 restore schedules, once these also drew drains of links. Two outputs that the preview did not name each lost one message.
- **Cause.** A restore replaces a plan at once. One gateway lost a packet in flight from its old parent, and asked its new one, its partner.
  The partner had had no children, so it had discarded each delivered packet for good, and answered that the packet had expired.
- **Fix.** It releases those packets like a relay, and so fetches them from further up on request.
- **Test.** Seed 156 in `TestRestoreAfterOtherKindsOfChange`.
