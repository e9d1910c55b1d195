# status --wait and undrain --wait hung on an exposure of a source

A tester of the core promises found two triggers: a remote backup source with one home left, and a source pair with one gateway or home down.

- **Cause:** A stream is recovering while it has an exposure that a path avoids. That search started only at the primary source, even if the failure was that source.
- **Fix:** It starts at each source that is in service and survives the failure. Without one, the failure is unavoidable.
- **Test:** `TestExposureThatASourceCannotAvoidIsNoRecovery`.
