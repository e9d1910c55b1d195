# A report counted a second beyond its stated end

`TestRestoreAnnouncesItsChangesAndBringsBackTheHistory` once found 1 s on air after the restore, and 2 s before it.

**Cause.** A report counted up to the query's `to` in nanoseconds, but stated it in milliseconds. The test polls until `to` has just passed a whole second, and repeats the query with the stated `to`. The first guess was that the restore had lost a record.

**Fix.** A report truncates `from` and `to` before it counts.

**Test.** `TestTotalsCoverThePeriodThatTheReportStates`.
