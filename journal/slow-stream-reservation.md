# Slow streams sent more than was reserved

Found by a tester of the core promises. 71 streams of 32 kbit/s overflowed a link of 3 Mbit/s and lost reliable messages.

- **Cause:** The shaper allowed 20 kbit/s for the headers of partly filled packets, and the reservation 8 kbit/s.
- **Fix:** The reservation has at least 28 kbit/s of headroom: 14 for 20 packets a second, 13 for the records of 48-byte messages at 160 kbit/s, and markers. The shaper has no floor of its own.
- **Test:** `TestSlowStreamStaysWithinItsReservation`.
- **Cost:** Streams below 160 kbit/s reserve up to 20 kbit/s more, as soon as that fits.
