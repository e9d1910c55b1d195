# One verdict

## Problem

A booked match whose encoder never started had no alarm and 100% availability. An SRT listener whose decoder had died was
errored in the report, amber on the dashboard, on air in the API and absent from the alarms. Four pieces of code
decided what "on air" means, each with its own rule for a pair, and none of them knew the schedule.

## Where the verdict lives

Only the last option was built. The others were rejected by calculation.

| Option | Why not, or why |
| --- | --- |
| The gateway judges and reports | A dead or unreachable gateway, a pre-emption and a pair need knowledge that it lacks, and a gateway of the previous release would report nothing |
| Alarms read the last seconds of the history | One code path, but a full history disk would silence every alarm |
| One pure function in the managers, with one adapter for reports and one for records | Works with old gateways and without the history. The two adapters can still differ, so a test on real processes compares them |

The history calls the function once for each period in which no argument changes. A report of 90 days with 57,000 incidents
takes 242 ms on a 32-core machine (slowest of five: 283 ms); the previous figure was 250 to 360 ms.

A source and a receiver measure once a second, out of step, so at each start and stop they disagree for a moment. That would
be a false `network-loss`. Each gateway therefore reports the age of its state, and a disagreement younger than 2 s is not critical.

The leader does not evaluate receivers periodically, because that would decode about 65 MB of measurements a second at growth size (calculated).
The alarms of receivers therefore have no events. Their start comes from the gateway's own incident.

## History that the managers lose

A node has one run record for its whole life. After a restore its next revision proved the lost time free of incidents.

| Option | Result |
| --- | --- |
| Treat everything before the database's creation as unknown | Discards the records that nodes spooled meanwhile, and misses old disks and a restored history |
| A new run record for each upload | 86,400 records a day for each gateway |
| The run carries the time that the managers last confirmed, and a manager that lacks it marks the difference as lost (chosen) | One local lookup for each upload. The answer makes the node send its open records again |

## What the outside client found

The first run of 100 faults, on ten clusters at once, failed in nine of them.

| Error | Faults | Cause |
| --- | --- | --- |
| A failover had no incident | 5 | The fault followed a change of plan, and the leader dates a version up to 100 ms after the nodes use it |
| A resumed receiver was critical for a moment | 5 | Its latest measurement was from the suspension, and had no age |
| A closed port's loss was 19 to 67 messages too high | 4 | It was the rate times the sampled time. The output now counts |
| A dead gateway's loss was a third too high | 1 | The source's message rate included what the policer had dropped |
| A new booking had a `gateway-down` | 1 | It inherited a restart from just before its start |

The first and the fourth match eight of the nine disagreements in [Delivery history](delivery-history.md), where overload had been the suspect.

The count of a closed port was then one too low in 2 to 5 faults of each 100. I guessed wrongly twice: that an ICMP error always
shows at the next send, and that the test's decoder closed its socket with a datagram unread. A unit test with fixed batches showed that a
batch of two reveals its own errors. The output now counts the entries of the error queue.

A later run of 100 faults failed in one: all three history disks were full during an encoder's stall, and 0.2 s after they were freed the next
fault erased the receiving gateway's disk. No copy of those 8 s remained, and the report rightly called them unknown. The test had
overlapped two faults, so the full disks now last until the gateways have uploaded.

## Do the tests fail without the fixes?

The tests of G3, G4, G17, G18 and G19 that need new APIs were run with each fix undone, through `go test -overlay`, and each failed. The tests on
real processes and in Chromium take the released binary through `TREECAST_BINARY`.
