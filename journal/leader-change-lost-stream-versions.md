# A leader change lost streams and resumes from the history

A tester of the operator's tools restarted the leader while the history's volumes were full. A stream that had been created and deleted meanwhile
had no report, and a resumed one showed 100% despite an input loss. Killing the managers just after a resume had the second effect too.

**Cause.** A stream's versions existed only in the leader's memory until it had stored them. The next leader dated the present state to its own start.

**Fix.** Every replica queues the changes that it applies, dated by their entry's events, until its database has their versions. A snapshot ends with that queue,
in lines that earlier releases do not read, and the replay of the log adds the rest. A new epoch discards it, because the history may be newer than a backup. A new leader stores what is missing before its own versions.

**Rejected.** Dating every version by its event: that time precedes the planning and the commit, so a receiver would be due before it can have the stream.
Comparing only the times: the version of one change can be dated after the decision of the next, so the contents are compared.
Delaying the snapshot until the queue is empty: a full history volume would then fill the Raft log's too.

**Limits.** The queue holds 10,000 changes. An entry without an event has no time, and is skipped.

**Tests.** `TestNextLeaderStoresTheVersionsThatItsPredecessorLost`, `TestResumeIsBackfilledUnlessItIsStored`, `TestUnstoredDiffsSurviveARestartFromASnapshot`.
