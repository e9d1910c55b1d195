# A backup input that arrives late at a handover between two bookings of a merge

What this entry leaves open has since been fixed: see [one owner for each output](output-ownership.md).

- **Found by** the simulation, in 2 of 5,200 combined schedules. In both, only the backup input had an encoder. Both also fail without the latest fixes of the merge.
- **Seed 21972.** The backup source was paused for 1.9 s, until just before the handover. Its backlog reached the later booking, and so a receiver got messages from its suspension of the earlier one.
- **Seed 21096.** The path from the backup source had 130 ms of jitter from 100 ms before the handover. Both receivers lack those 100 ms.
- **Cause, by reading.** For 300 ms after the end, the source passes the earlier booking's contribution to the later one, whatever its age. That booking lacks the earlier one's marks, and may be on air from the other gateway.
- **Not tried.** Dropping old messages would lose a backlog that other receivers need. The earlier booking must publish them, so the later one would have to wait for the end of its contribution.
- **Test.** `TestLateContributionStaysWithItsBooking`, which tolerates these violations.
