# `flowing_feed_share` was 1 while no feed flowed

Found by a tester of the operator's tools.

**Cause.** A node left out the streams of which it had no recent packet. A backup relay gets a stream only by its feed, so a feed that was not sent did not count as planned.
My first guess, that markers counted as packets, was not the cause.

**Fix.** Every feed of the table counts. It flows while its packets or markers arrive.

**Test.** `TestAFeedThatIsNotSentCountsAsPlanned`.
