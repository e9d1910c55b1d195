# Removing a dead gateway erased its outage from past reports

Found by a tester of the operator's tools.

**Cause.** The time after a node's last run counted as an outage only while the node was in the topology and down.

**Fix.** For a removed node, it lasts as long as a neighbour recorded its link as down.

**Test.** `TestRemovalOfADeadGatewayKeepsItsOutage`.

**Second cause.** A tester of the fix added the gateway again, which erased the outage once more: an outage needed a neighbour's record that lasted until the next run.
Without one, it now lasts as long as the records that began at the end of the last run. Later records show nothing, because a node that lost its disk may have run meanwhile.
`TestGatewayThatIsAddedAgainKeepsItsOutage` shows it.
