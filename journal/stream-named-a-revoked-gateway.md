# A stream was admitted with a revoked gateway as its backup source or output key

- **Found by** a tester of the core: both creates got 201, and the streams were `active` without a warning.
- **Cause.** Only the source and the receivers were checked for a revocation.
- **Fix.** `backup_source` and the keys of `outputs` are checked too. An update is checked only for the ids that it adds, so a stream that already names such a gateway can still be changed or suspended.
  A `backup_source` that names a pair is accepted while one of its gateways remains.
- **Test.** `TestRevokedGatewayCannotBeAddedToAStream`.

The same tester saw the reverse: a `source` that named a pair was refused if the gateway with the lower id was revoked, because the name resolves to that one.
A create now stores the partner's id (`TestSourceSiteSelectsTheGatewayThatIsNotRevoked`). The resolution itself is unchanged, so a revocation moves no stored stream's input.
