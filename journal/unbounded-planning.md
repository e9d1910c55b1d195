# Planning with many bookings had no bound

With a week of 10,000 bookings, a tester saw a refusal take 30 s and delay another create by 25 s. A drain's preview ran on after
its client had left, and a new site label delayed creates by 6 s.

**Cause.** Each probe for a refusal's suggestions sums every booking, a preview replans thousands of them, and nothing was cancelled. A topology change
summed all plans again while it held the staging lock.

**Fix.** A decision stops when its client leaves, and is refused after 30 s. Suggestions get 1 s. Previews of drains and deratings have their own planners.
A topology change renumbers the bookings' reservations, and checks only the links that lost capacity.

**Measured.** In one process, in CPU time, with 10,000 bookings that repeat 60 plans on Palomar: the refusal took 6.5 s, with at most 0.3 s between two checks for
cancellation. Applying a label took 0.35 s, and reordered links 0.7 s. In the tester's runs on an overloaded machine, a create took 0.6 s after
six abandoned refusals, and at most 0.7 s beside the new label. The preview was refused after 30 s. The refusal itself still took 25 s.

**Cost.** Such a refusal omits its times and victims. A preview that needs more than 30 s is refused.

**The refusal itself.** A profile showed that defragmentation sums the bookings again after each move that it tries, in up to 48 moves. A time limit
would make a dry run differ from its request, so the moves times the overlapping bookings are now at most 20,000. The reconciler has no such bound.
On eight cores the refusal went from 26.5 s to 2.6 s. An open-ended request that needs more than two moves beside 10,000 bookings is now refused.

**One slow request for each core** still held every planner. A request now gives up its planner after 1 s, and continues on one of as many slow ones.
If none is free for 2 s, it is `overloaded`.

At `bd7f0b3` on eight cores, the leader stayed below 590 MiB in those three cases. Other requests took at most 0.9 s beside the refusals, 0.04 s beside the preview and 0.7 s beside the label.

**Limit.** A change of risk groups or of a pair's links still sums all plans.

**Tests.** `TestPreviewEndsWithItsClientOrItsTimeoutAndDelaysNoCreate`, `TestRefusalOmitsTheSuggestionsThatAreOverdue`,
`TestCreateIsAnsweredWhileEveryPlannerHasASlowRequest`, `TestSlowTasksAreBounded`, `TestManyBookingsBoundTheMovesForARequest`.

A tester of the bound on moves showed that, beside 2,500 unrelated bookings, a create with `preempt` displaced ten streams that could have moved. The bound no longer applies to such a request.
