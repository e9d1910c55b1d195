# A repeated undrain cancelled tomorrow's window

A tester of the API sent `DELETE /v1/nodes/r2/drain` twice. The first ended the drain, and the second cancelled the relay's maintenance window.

**Cause.** Without a start, an undrain ends the drain in force, or else the only window. That is not idempotent.

**Fix.** If the last change of the target's drains was a request that returned it to service, an undrain without a start changes nothing. The event log shows that, at every cluster version.
Never cancelling a window without a start would be simpler, but the released manual and CLI rely on it.

**Test.** `TestRepeatedUndrainKeepsWindow`.

**Open.** With two drains in force, two such requests still end one each, unless they share an `Idempotency-Key`: `TestRepeatedUndrainKeepsASecondDrainInForce`.
A retry has the same bytes as a second undrain, which the released manual lets end the second drain. Ending both at once would return a relay to service during
another operator's window. Refusing the request as ambiguous would stop the manual's upgrade script during a window.
Ignoring a second request of the same token was also considered: operators share tokens, so it would ignore a real undrain without an error.
