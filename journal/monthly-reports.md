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
