# A deposed leader answered 401 to a new token

**Found by** a tester of the core. The leader was paused, and its successor created a token. A request with that token reached the old leader as it resumed.

**Cause.** A leader confirmed its leadership only after it had accepted the token.

**Fix.** It confirms it before it rejects an unknown token, and looks the token up again. A stale read, or one of the history without a leader, still uses the replica's own tokens.

**Cost.** A leader without a quorum answers 503 to a wrong token.

**Test.** `TestLeaderWithoutQuorumDoesNotRejectAnUnknownToken`.
