# Partial files counted as a complete cluster

A tester of the operator's tools interrupted the first `up`, and the next never became ready. After `init` had failed on a full disk, a repeat exited with 0, an empty token and no bootstrap files.

**Cause.** `launcher.json` meant that the managers were bootstrapped, and `ca.crt` that the cluster existed. Both are written first.

**Fix.** Each command now records that its work is incomplete until it has finished, and a repeat continues it. A bundle is renamed into place whole.

**Tests.** `TestUpResumesAfterItsFirstStartWasInterrupted`, `TestRepeatedInitCompletesAClusterWhoseCreationFailed`.
