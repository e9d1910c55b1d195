# A new stream got its only input at a gateway that was safe to power off

A tester of the operator's tools drained a gateway, and created a stream whose `source` was its site. Powering the gateway off took that stream off air.

- **Cause:** A drained gateway stays in the plans, and no request checked whether it would become indispensable.
- **Fix:** Such a create or update is refused as `exposed`, unless the stream has `allow_exposed`.
- **Rejected:** Resolving the site to the partner. The encoder sends to one gateway's address, which the manual fixes.
- **Limit:** A booking that starts later is admitted, or each restart of a gateway would refuse the next hour's bookings. The drain then lists it as blocked.
- **Test:** `TestRequestCannotMakeAStreamDependOnADrainedGateway`.
