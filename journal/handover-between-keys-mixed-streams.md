# Consecutive bookings under different keys of a pair mixed on air

**Found by** a tester of the connectors. Two bookings sent to one decoder in turn, under different keys of `outputs`, and the second had a lower latency.
Both gateways sent for 0.9 s, or the first booking lost its end, and no history showed it.

**Cause.** Only a gateway that has both outputs orders them. Admission compared only the booked times.

**Fix.** A create or an update is refused as `address-in-use` if the latencies make two such bookings overlap. A handover from the site's key is exact, and stays allowed.
The check also precedes a pre-emption, with the closest plan's latency, so that a refused request displaces nothing. Stored bookings are not checked again.

**Cost.** An overlap of up to 20 ms is admitted. A first attempt refused any, and then refused two automatic latencies at random, because their plans differed by 4 ms.

**A regression.** A tester found that one update which extended a booking and lowered its `burst_ms` was refused, because the check before planning used the old latency.
It now refuses only an overlap that remains with the latency of the new parameters on the stored plan (`TestOneUpdateExtendsABookingAndLowersItsLatency`).

**Tests.** `TestHandoverThatNoGatewayOrdersIsRefused`, `TestUpdateCannotMakeAHandoverOverlap`, `TestRefusedHandoverDisplacesNoStream`.
