# A pair that joined a stream during one gateway's outage was reported as down

- **Found by** the outside checker of histories, in seeds 7104 and 8317. A `gateway-down` incident of 3 s with 77 lost messages covered a second that the site's other gateway had delivered intact.
- **Cause.** An outage became a `failover` only if the partner delivered at its very start, and otherwise counted in full. An [earlier fix](pair-verdicts.md) left out the time in which the partner fills its buffer,
  but only after the source's first message. It missed a site that is added, resumed or restored while the stream flows.
- **Fix.** That time is left out whenever the stream becomes due at the site. Any incident that the partner can make up for also ends when the partner delivers, as the errored time already did.
- **Evidence.** The records of the two runs were not kept. The tests give the same report from hand-written records.
- **Test.** `TestPairThatJoinsDuringAnOutageHasAFailover` and `TestOutageEndsWhenThePartnerDelivers`.
