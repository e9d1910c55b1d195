# The dashboard ended the wrong drain, and showed misleading messages

A tester of the operator's tools found both. `f1e10dd` fixed them.

| Symptom | Fix | Test |
| --- | --- | --- |
| One of two windows could not be cancelled, and Undrain could end another drain | Each drain has its own controls, which send its `start_at` | `TestOperatorActions/SeveralDrains` |
| Times inside messages were in UTC | They are local | `TestOperatorActions/RefusedExtension` |
| An address conflict was called one of capacity | The page shows the manager's own message | None |
| `manager-down` named the live manager without a quorum | It no longer does | `TestPageShowsFaults/LostQuorum` |
