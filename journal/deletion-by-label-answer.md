# A deletion by label listed streams that it had not deleted

A tester of the API deleted by label beside concurrent creates. The next list still had streams that the answer named.

**Cause.** The leader selected the streams on one state, staged the command on a later one, and selected again on that for the answer.

**Fix.** No other command is staged between the selection and the staging. Building the answer from the command would have left a
deletion that spares a matching stream which precedes it in the log.

**Test.** `TestDeletionByLabelMeetsTheStateOfItsSelection`.

**Cost.** Other changes wait while a deletion by label scans the streams.
