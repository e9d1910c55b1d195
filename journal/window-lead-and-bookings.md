# A relay was safe to power off while a booking used it

A tester booked a maintenance window five minutes ahead. Its relay was reported as safe to power off while a booking that ended in four minutes depended on it.

**Cause.** A window comes into force ten minutes early, but it applied only to the bookings that overlap the window itself.

**Fix.** A window in force also applies to the bookings of those ten minutes. They move, new ones avoid the target, and one that cannot
move blocks the drain until it ends. Only listing them would have let a later booking use a relay that was already reported as safe.

**Test.** `TestWindowInForceConcernsBookingsThatEndBeforeIt`.
