# A past incident's `lost_count` changed between reads

**Found by** a tester of the operator's tools, who saw it change by 1 or 2.

**Cause.** The loss of a dead gateway is an estimate. It used the rate of the source's newest span, which is revised while the stream runs, and with two sources the order of a map chose one.
After a higher `rate_mbps`, the error had no bound.

**Fix.** The estimate uses the last span of the process that died, which is never revised. A gateway that died before it had recorded a rate still uses the source's.

**Test.** `TestLossOfAPastOutageIgnoresALaterMessageRate`.
