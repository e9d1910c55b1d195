# A derated link with a booking broke the views

A tester derated a link below the reservations of streams with an end time. The links, the alarms, the metrics and the dashboard then panicked on every request.

**Cause.** The list of links selects one instant, whose ledger has no time axis. It passed that selection to the warning about an
overbooked link, which removes each stream's booking from the ledger. A booking that exceeded the link only later had no warning at all.

**Fix.** The warnings use the whole state.

**Test.** `TestLinksNameTheBookingsThatExceedADerating`.
