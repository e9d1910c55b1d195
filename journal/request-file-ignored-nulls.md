# `--file` ignored a null

A tester of the clients ran `stream update --file` with `{"end_at": null}`. It exited 0, and the stream still ended.

**Cause.** The CLI decodes the file and encodes it again, which drops the fields that the API refuses.

**Fix.** Both use `internal/requestbody`.

**Test.** `TestInvalidUsageHasExitStatus2`.
