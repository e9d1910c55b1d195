# `init` kept the listen address of a node that had moved

Found by a tester of the operator's tools. After a change of `address` in the topology, a repeated `init` left the old one in `node.json`.

- **Cause:** It keeps an operator's edits, and could not tell them from the previous topology's address.
- **Fix:** The cluster directory has the previous addresses in `addresses.json`. They are not in the bundle, because released builds refuse an unknown field.
- **Test:** `TestRepeatedInitFollowsAnAddressUnlessItWasEdited`.
- **Limit:** A directory of an earlier release lacks the file until its next `init`.
