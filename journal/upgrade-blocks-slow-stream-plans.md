# After an upgrade, a slow stream on a full link got no new plan

Found by a tester of drains. Such a stream got no bypass, blocked drains, and could not lose a receiver.

- **Cause:** Each new generation needed 28 kbit/s of headroom, also on full links where the earlier release had reserved 8.
- **Fix:** If the rate is unchanged and the larger reservation does not fit, a base generation keeps the stored one. A bypass, or a move that makes room for another stream, reserves no more than the base generation.
- **Test:** `TestEarlierReservationIsKeptOnAFullLink`.
- **Second fix:** Such a stream kept the small reservation until something else replanned it, so later admissions could fill its links. The leader now raises it as soon as it fits, and the stream has a warning until then.
- **Open:** On links that were already full at the upgrade, it can send up to 20 kbit/s more than is reserved. That capacity does not exist, and only revoking an acknowledged reservation would free it. `TestEarlierReservationIsRaisedOnceItFits` marks this.
