# A restore counted history records that it omitted

A tester found it by reading.

Cause: the database ignores a record below its horizon, and `restore` printed the number in the file.

Fix: `restore` counts only the others, and warns. Lowering the horizon was rejected: time between the backup and the horizon has lost its incidents, and would count as good.

Test: `TestImportCountsTheRecordsThatItOmits`.
