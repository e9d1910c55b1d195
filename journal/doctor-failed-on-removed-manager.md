# `doctor` failed on a removed manager

A tester of the operator's tools saw that the manual's `start_node` would not start a removed manager, although `manager add` needs it to run.

**Cause.** The managers answer a removed manager like a revoked node, and `doctor` failed on that answer.

**Fix.** For a manager it is a warning that names `manager add`. That also applies to a permanently revoked manager, which `add` refuses.

**Test.** `TestRejectedCredentialsFailUnlessManagerAddCanReadmitThem`.
