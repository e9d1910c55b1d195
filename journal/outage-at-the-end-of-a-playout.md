# A paired gateway that stopped in the last 300 ms of a playout was reported with lost messages

Found by a tester of the operator's tools. The partner had delivered everything.

- **Cause:** An outage counts as a failover if the partner delivers for the next 300 ms, and the stream ended sooner.
- **Fix:** The time after the partner has played the stream out does not count.
- **Test:** `TestPartnerMakesUpForAnOutageAtTheEndOfThePlayout`.
