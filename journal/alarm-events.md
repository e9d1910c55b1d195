# Events of alarms

## Problem

Only the alarms that nodes report had events, because judging the receivers twice a second had cost too much. The others, such as
`output-failed` and `exposed`, were dated by the latest event of their subjects, which could be hours before the fault.

## Options

| Option | Result |
| --- | --- |
| Better guesses from the event log | Not built. Each new cause needs a rule, and there is still no event |
| Active alarms in the replicated state | Not built. It changes the snapshot, and needs the log's pairs anyway until `raise-version` |
| The leader compares all alarms with the open events | Chosen. The verdicts are cached now, and are computed outside the admission lock |

The log holds 10,240 events. With more alarms than that, each review would raise those again whose starts it had just pushed out.
The leader therefore remembers the starts that have left the log, and writes at most 512 events in a review. A new leader raises such an alarm once more.

An ending event now names its target. One without a target ends the alarms of all targets, as earlier releases meant it.

A review of 3,022 healthy streams on 1,300 nodes takes 22 ms on one core of a busy machine (`BenchmarkAlarmReview`), or 0.045 cores.
After a change it judges the changed sites again, which the dashboard's next read then finds cached.
