# An abandoned attempt took effect after later changes

A tester of the clients cut a follower off for 4 s. A deletion and then a create were acknowledged, and after the heal the new stream
was deleted. In the same way, an old `resume` lifted an acknowledged suspension. With a lost response, a retried deletion by label printed "No stream matches." and did not wait.

**Cause.** Closing a socket does not recall what the kernel holds. Requests had neither an id nor an expiry.

**Fix.**

- Package `fence` gives each attempt a deadline on the monotonic clock of one leadership. The client, or the follower for a plain HTTP client, waits for
  that deadline before it repeats or gives up an unanswered attempt. The leader runs identical attempts in order, so one that arrived in time precedes its retry. This works at every cluster version.
- From cluster version 3, the command that completes a request stores its `Idempotency-Key`. A retry then changes nothing, even if another client has undone the change, and a deletion by label returns its streams again.

**Rejected designs.** Ids alone cannot fence a follower's attempt, because a plain client's retry has another id, and they would need a log entry for each
refusal and each request that changes nothing. A deadline in the managers' time would need a margin for the 1 s by which their clocks may differ, and a right clock on each client.

**Tests.** `TestHeldAttemptOfClientHasNoEffect`, `TestHeldAttemptOfFollowerHasNoEffect`, `TestRetryWithIdempotencyKeyHasNoSecondEffect`, and those of `fence`.

**Cost.** One more round trip for a client's first change, and for the first after an election or an idle minute. The metrics count it with code 428. If a connection fails and
the leader stays, the retry waits for up to 1.06 s. The records add about 1 MB to a snapshot.

**Limits.** Nothing fences the way from a client without a deadline, such as `curl`, a browser or a released CLI, to the first replica. Changes of the managers' membership have a deadline and no record.
