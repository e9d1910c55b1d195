# Label totals gave all time to the last labels

Found by a tester of the operator's tools. An id was used for two customers in turn, and the second got the errored seconds of the first.

Cause: a report has one entry for each id, and the totals used that entry's labels. An update of a label had the same effect.

Fix: a label gets the time in which the stream had it. An entry whose labels changed has its own `label_totals`, because the CLI sums the entries itself. An older CLI ignores them.

Test: `TestLabelTotalsCoverTheTimeWithTheLabel`.
