# A month's reports

## Maintenance

A link's report counted a carrier's agreed maintenance as downtime. The drains are already in the stored events, so nothing new is
recorded, and old history gets the right figures too.

Subtracting all drained time is wrong in a common case: a circuit fails, the operator drains it, and the carrier's
outage would shrink to a minute. So an outage is maintenance only if it begins in a drain, and only until that drain ends.
A circuit that flaps again during such a drain still counts as maintenance; the events do not tell why an operator drained it.

## CSV

Spreadsheets do not read a time with a zone. Changing `start_at` would break programs that parse it, so `start_utc` is a new
last column. It has whole seconds. No spreadsheet program was run; the tests check the text.

Quoting does not keep a spreadsheet from converting a cell, and an apostrophe on every id would be visible in each row. The pattern
therefore covers text made only of digits, separators, currency signs, month names and AM or PM. `4k-feed` stays as it is.

A stream's row had the report's period. Narrowing `from` and `to` would have moved the axis of the dashboard's timeline, so
the stream's own times are new fields.

## More than 5,000 streams

79b422b refused a report of more than 5,000 streams, which is half a week of Palomar's bookings. The limit bounded the memory, because
the manager built the whole report first.

| Option | Outcome |
| --- | --- |
| Pages in the API | Not built: a program that asks for a month in one request would still be refused, and each page would have its own totals |
| Read the versions in pages of 500, and write each stream as it is built | Chosen. 42,917 bookings take 39 s with 1.6 MB of live heap, on one core of a 32-core machine |

A page may end within a stream, so the versions of its last id wait for the next page. An error after the first stream aborts the
response, because the status is already sent and a shorter list must not read as the whole.

## Several drains of one target

A link's maintenance lasts from a `drained` event to the next `undrained`. Once drains could coexist, the end of any one of them, or the
cancellation of next week's window, ended that time and made the rest the carrier's downtime. The event is now `undrained` only if no drain remains in force.
