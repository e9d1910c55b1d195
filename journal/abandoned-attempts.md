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

## Clients without a deadline

That fix left the way from `curl`, the dashboard or a released CLI to the first replica open.

**Fix.** The dashboard sends a key and a deadline of 5 s, and reports an unknown outcome only after that deadline. For other clients, the first replica
reads the whole request and then requires a TCP acknowledgement of a recent byte. A kernel that still retransmits for a closed socket answers new data with a reset.
If nothing was sent for 200 ms, the replica sends the first byte of its next TLS record early, which is always 23.

**Rejected designs.** A request has no age: TCP timestamps are renewed by each retransmission. The FIN behind the request may be lost, so its absence shows nothing.
An unsolicited interim response would be a simpler probe, but HTTP/1.1 libraries handle those badly and `curl -i` prints them. Only concurrent changes on one idle HTTP/2 connection get one.

**Cost.** A plain change on a connection that was idle for 200 ms waits for one round trip and a delayed acknowledgement. The dashboard reads the leader's time before each change.

**Tests.** `TestChangeOfPlainClientNeedsItsPresence`, `TestOperatorActions/AbandonedChange`, `TestHeldAdministrativeChangeIsRejectedAsExpired`.

**Open.** A proxy acknowledges data for a client that has left, and then delivers the same bytes as for a new request, so no server can tell the two apart:
`TestAttemptThatAProxyHoldsForAPlainClientHasNoEffect`. A client may also give up, unnoticed, after its request has arrived, while a follower
waits for a leader or the leader plans. Changes of the managers' membership have a deadline and no record.

The first check of a plain client's presence waited for the connection's newest probe. On a busy HTTP/2 connection with a round trip above 200 ms, that is always in flight,
and a tester got 503 for every change. It now waits for the first probe that is recent enough (`TestNewerProbeDoesNotReplaceTheAwaitedOne`).
