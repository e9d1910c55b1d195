# `init --metrics-port` gave two nodes of one host the same address

A tester of the operator's tools found it. Each node now gets the lowest free port of its host from that one. Test: `TestNodesOfOneHostGetDifferentMetricsPorts`.
