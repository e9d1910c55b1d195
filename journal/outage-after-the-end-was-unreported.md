# An outage just after a booking's end was not reported

A tester stopped a site's only gateway for 4 s, 0.4 s after `end_at`. 50 buffered messages never left, and the report showed an availability of 1.

**Cause.** An outage counted only within the schedule, which is in the time of ingest. The outputs run one playout delay longer.

**Fix.** An outage also counts until the last ingested message was due, unless a gateway of the site has played the stream out.

**Test.** `TestOutageDuringTheLastPlayoutIsReported`.

**Limit.** The messages are still lost.
