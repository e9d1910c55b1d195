# Routes ignored parts of a request

A tester of the API sent `{"dry_run": true}` as the body of a deletion and of a revocation, and both were committed. A drain with
its window in the body, or with `start_at=&end_at=`, started at once and never ended.

**Cause.** Huma reads no body for an operation without one, and treats an empty parameter as absent. Only three parameters had a check.
Reading showed the same mistake for an empty or unused `If-Match`, for `"end_at": null` in a patch, and in the CLI for `--if-match ""` and `--token-file ""`.

**Fix.** `httpapi/validation.go` checks every operation against its OpenAPI description. The one exception is the empty `after` of the
history backup's first page, which released clients send.

**Tests.** `TestEveryRouteRefusesWhatItWouldIgnore` visits each operation of the OpenAPI document. `TestEmptyValuesAndUnusedConditionsAreRefused`, `TestEmptyFlagLiftsNoRestriction`.

**Cost.** A script that sent an empty filter such as `site=` now gets 422.
