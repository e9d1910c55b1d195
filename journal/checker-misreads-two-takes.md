# The checker of histories misread two takes in the simulation

- **Found by** a run of the outside checker's requests in the simulation. Of 320 schedules, it reported 8 reordered messages in one, and 10 lost at the replacement of an output in another.
- **Cause.** The gateways did what the manual says. Both schedules were replayed, and their deliveries compared with their requests.
  - In the first, a booking with a latency of 1.2 s had ended. A new stream with the same input and 0.4 s took its output, and was deleted 124 ms later.
    The booking then continued at its own playout position. The checker knows a message by its encoder, so it saw the two streams as one.
  - In the second, another stream took the replacing output 244 ms after the update, with `latency_ms` 0. A take discards what the displaced stream has buffered. The checker allows for a take only up to the update's response.
- **Fix.** None in the product.
