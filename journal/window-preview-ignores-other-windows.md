# A window's dry run ignored the other windows at the same time

A tester of the operator's tools booked the same window for both homes of a site. The second dry run was safe, and the drain turned out blocked 10 minutes before the work.

- **Cause:** The preview advanced its clock to the start, and put only its own window in force.
- **Fix:** It starts and ends every window as the leader would have by then.
- **Limit:** A window that starts later is not part of the result. It is that window which would be blocked, as its own dry run shows.
- **Test:** `TestWindowPreviewIncludesTheWindowsInForceAtItsStart`.
