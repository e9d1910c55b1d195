# A dead source gateway kept an intact stream critical

A tester of the operator's tools stopped a source gateway just after its input had an RTP error. The backup input took over, but the critical `input-errors` alarm stayed.

**Cause.** The view read the input faults from each source gateway's latest report, whatever its age.

**Fix.** It ignores the report of a node that is down and silent, as it already did for that node's other alarms.

**Test.** `TestInputFaultEndsWhenItsGatewayIsDown`.
