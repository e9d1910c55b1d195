# A pair that was cut off sent an input to the wrong stream

**Found by** a tester of the core. Both access links of a source pair were cut while its input address passed to another stream.
After the heal, the old stream's receivers got 3 s of the new one.

**Cause.** Each gateway still had a channel, the one to its partner, so neither held its inputs. The partner's answer also counted as proof
of a current table, although it had missed the same changes. So a pause of both gateways had the same effect, and so had the return of only one link.

**Fix.** A gateway's status now tells whether it has another channel, whether it is current, and to which position it
last had to catch up. A gateway holds while no channel leads beyond its partner. It disregards the answer of a partner that is not current,
or that caught up to a position which the gateway has not reached. Earlier releases ignore the fields, so the fix needs both gateways upgraded.

**Wrong guesses.** The first version also counted a relay without another neighbour. A tester showed that the death of a small network's other site
then held a site that receives its own stream (`TestGatewayIsNotHeldWhileItsRelaysHaveNoOtherNeighbour`).
Waiting for the partner's answer until that is current would hold both for 1 s after every common stall.

**Tests.** `TestUnreachablePairSendsNothingToTheWrongStream`, and `TestGatewayWithoutAnAccessLinkBecomesCurrentThroughItsPartner` for the opposite case.

**Cost.** If a pair missed a log entry and only one access link returns, the other gateway holds until its own link or a manager is reachable.

**The same mistake elsewhere.** A gateway that is cut off together with its relays cannot tell that from dead managers, so it must not hold (P4).
A change of its input is therefore answered with `outcome-unknown` until the region returns: `TestInputChangeIsUnknownWhileItsSourceIsCutOffWithItsRelays`.
The managers cannot tell such a region from a dead one, so a gateway that died with one of its relays gets that answer too.
