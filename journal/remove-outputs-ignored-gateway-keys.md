# `--remove-outputs SITE` left the outputs of a pair's gateways on air

A tester removed the outputs of a pair whose gateways each had their own. The command exited 0, and both kept sending.

- **Cause:** The patch cleared only the site's key.
- **Fix:** The command reads the topology and also clears the gateways' keys, unless `--output` moves the site's output to one of them.
- **Rejected:** Doing that in the API, where such a move must keep the other gateway's outputs.
- **Test:** `TestRemoveOutputsIncludesTheGatewaysOfASite`.
