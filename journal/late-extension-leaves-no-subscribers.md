# A late extension left a stream active and off air

**Found by** a tester of the bookings. The extension reached some nodes more than 8 s after the old end.

**Cause.** Those nodes had torn the booking down, with their children's subscriptions. A child that still had the entry sent a subscription
only until it was acknowledged, so nothing subscribed to the reinstalled entry. Postponing a booking during its setup can do the same.

**Fix.** A subscription is soft state. Even an idle stream has a marker every 200 ms, so a child repeats its request after 400 ms of silence,
until the parent acknowledges it. A notice from the parent would have needed a new frame, which can be lost, and which earlier releases do not send.

**Test.** `TestStreamResumesAfterParentsReinstallItsEntry`.

**Cost.** Two frames, 58 bytes together, every 400 ms for each silent subscription, such as a standby feed that is not sent. As with a new
plan, a child's next request can come up to about 500 ms after its parent has the entry again.
