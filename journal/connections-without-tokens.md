# Native connections that no revocation closed

`revocation.md` left this open: a connection outlived every revocation if a restore had removed its token, or if a stolen manager key had signed its ticket for no token.

**Cause.** A revocation lists fingerprints, and the managers did not know these.

**Fix.** A ticket also has its token's name, and a gateway reports the fingerprint, the name and the signer of its open connections. `token revoke` includes each unknown fingerprint
with that name, also if no such token exists. The leader revokes the unknown fingerprints of a revoked manager by itself.

Tables that list the valid tokens would be simpler, but a restore would then take a sender off air although its stream has not changed.

**Limits.** Gateways and tickets of earlier releases lack these fields. `token revoke` finds a removed token only once its gateway has reported to the new leader.
Whoever has the authority's key can sign under any manager id, so only a restart closes those connections.

**Tests.** `TestTokenThatARestoreHasRemovedCanBeRevoked`, `TestConnectionWithoutATokenIsClosedWithItsSigner`.
