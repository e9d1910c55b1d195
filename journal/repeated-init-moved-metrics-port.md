# A repeated `init` gave a new relay the metrics port of a running gateway

A tester of the operator's tools added a relay on a gateway's host. It exited with "address already in use".

**Cause.** `init` assigned all ports again, relays first.

**Fix.** Existing bundles keep their ports, unless none of them fits `--metrics-port`, which then has been changed.

**Test.** `TestRepeatedInitKeepsTheMetricsPortsOfExistingBundles`.
