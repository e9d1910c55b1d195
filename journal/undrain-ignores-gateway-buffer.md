# `undrain --wait` returned before a gateway could take over

- **Found by** a tester of delivery. A failure of the partner within one latency of that command lost the rest of the latency.
- **Cause.** A stream counted as recovering only by its plans, detours and tables.
- **Fix.** It also counts while one gateway of a pair plays it, and the other has a path and an output, but no message yet or a buffer that is filling.
- **Cost.** After a gateway's restart, `undrain --wait` and `status --wait` take up to the highest latency plus 1 s longer.
- **Tried.** Also reporting a standby with a hole in its buffer. A restart leaves none, because a checkpoint is used only if the rest can be repaired.
- **Test.** `TestStreamIsRecoveringUntilAReturnedGatewayCouldTakeOver`.
