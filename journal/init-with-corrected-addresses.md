# A repeated `init` left three kinds of address wrong

Found by a tester of the operator's tools, who tried the [earlier fix](init-kept-an-old-address.md).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a manager's address was corrected before the first start, no leader was elected | `bootstrap.json` kept the wrong address, and only a leader can change the members | `init` updates the founders' addresses there | `TestRepeatedInitCorrectsTheAddressesOfTheFoundingManagers` |
| A node that left the topology and returned on another host kept its old address | `addresses.json` forgot it, but its bundle stayed, so the address counted as an edit | The file keeps such nodes | `TestRepeatedInitFollowsTheAddressOfANodeThatWasRemovedAndAddedAgain` |
| `--metrics-port` replaced an edited loopback host with the public one | It always took the host of `listen_address` | An edited host stays | `TestRepeatedInitKeepsAnEditedMetricsHost` |

I rejected a refusal in `manager bootstrap` when `node.json` lists other addresses, because an operator may have edited those.

My first fix took every metrics host that the topology lacks for an edit. A tester of it showed that `init` itself copies such a host from an edited
`listen_address`, so a node did not start after a second edit. `addresses.json` now records the host (`TestMetricsHostFollowsEachEditOfTheListenAddress`).
