# The simulation counted idle bookings as an overbooking

- **Found by** the simulation, in 6 of about 1,200 runs of an exploratory schedule on nearly full links. `checkBranches` reported `overbooked`. `checkLedger` and `checkQueues` reported nothing.
- **Cause.** No link was overbooked. `checkBranches` added the rate of every booking that had a packet or had started, but a packet may be only a signal.
  - In three runs, a booking had handed its input over to the next, and the two shared one reservation. The ended one then added about 4 packets a second, its end signals, and the next added the encoder's 25.
  - In three runs, the source gateway of a booking was drained 11 to 14 s before its start. The booking then had exactly one packet, until its branch closed.
- **Fix.** Two bookings with a handover count once, at the higher rate, as the manual says. Before its start, a booking counts once its log holds the size of one message.
- **Tests.** `TestBookingsWithAHandoverCountOnceOnAFullLink` and `TestBookingCountsBeforeItsStartOnlyWithMessages`. Each also provokes the violation.
