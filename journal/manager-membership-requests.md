# Three requests about managers succeeded wrongly

Testers of the operator's tools found them.

- **`manager add` just after `manager remove` of the leader** gave a voter that was then revoked, or it hung. The next leader completes that removal, and
  the addition looked for the revocation before then. It now completes a pending removal first. Test: `TestRemovedLeaderIsAddedAtOnce`. Its first version
  passed without the fix, until an unresponsive manager delayed the new leader's review.
- **`manager add` accepted a wrong API address**, because only the Raft address was tried. The leader now completes a TLS handshake with that id at a new API address.
- **`manager revoke` accepted a misspelt id**, so the real one stayed valid. It now needs a member, a founder, or an id in the revocations or the event log.
  A manager that `c0872c7` removed long ago, or a bundle that was never added, is none of those, and needs `--allow-unknown`.

`TestMistypedManagerIsRefused` covers the last two.
