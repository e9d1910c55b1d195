# A booking that is created just before a taker's end loses its start

What this entry leaves open has since been fixed: see [one owner for each output](output-ownership.md).

- **Found by** the outside checker of histories, with its requests in the simulation. A booking was created 4 ms before a taker's end, which was its start.
  Its three outputs lost what was due while the taker played out. That is the difference of the two latencies, there 0.8 s.
- **Cause,** from reading. The managers clear `StartAt` once it has passed. A gateway whose first entry is later cannot tell that the two are booked back to back, so the taker's rank displaces the booking.
  Only an output that is added after the taker's end gets its rank.
- **Why it stays.** Giving that rank to every successor would change all handovers behind a taker.
- **Test.** `TestFirstTableAfterAHandoverOrdersTheBookingBehindATaker`, marked as expected to fail. It checks the table, and not the output.
