# Booking a window with --allow-exposed --wait failed, and advised those flags

Found by a tester of the operator's tools, with a booking in the window of one of its site's two homes.

- **Cause:** The CLI counted the exposed streams as a conflict, whether or not the window allowed them.
- **Fix:** They are a conflict only without `--allow-exposed`.
- **Test:** `TestWindowThatAllowsItsExposureIsBookedWithoutConflict`.
