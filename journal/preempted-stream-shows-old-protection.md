# A pre-empted stream showed its old protection

- **Found by** the outside checker of histories. After an update from `hitless` to `shared`, the answer and every read had `hitless` until the stream was restored.
- **Cause.** A stream shows `hitless` if its plan is, and a pre-empted stream keeps its plan until its restoration.
- **Fix.** A pre-empted stream shows the protection of its specification.
- **Test.** `TestPreemptedStreamShowsItsUpdatedProtection`.
