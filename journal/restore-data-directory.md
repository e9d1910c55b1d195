# The documented restore wrote to a directory that no manager used

A tester of the operator's tools followed `docs/internals/consensus.md` on the package's layout. `restore` exited with 0, and the managers started with their old state.

**Cause.** The unit passes `--data-dir`, and the manual's command did not.

**Fix.** The manual has the flag, and in the package's layout `restore` and `new-epoch` require it. Elsewhere an empty directory may be a new host's, so they only warn.

**Test.** `TestRecoveryInThePackageLayoutNeedsTheDataDirectory`.
