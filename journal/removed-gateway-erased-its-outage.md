# Removing a dead gateway erased its outage from past reports

Found by a tester of the operator's tools.

**Cause.** The time after a node's last run counted as an outage only while the node was in the topology and down.

**Fix.** For a removed node, it lasts as long as a neighbour recorded its link as down.

**Test.** `TestRemovalOfADeadGatewayKeepsItsOutage`.

**Open.** A tester of the fix added the gateway again, which erases the outage once more: the neighbours' records end before its next run. No fix has been tried (`TestGatewayThatIsAddedAgainKeepsItsOutage`).
