# A drain and its dry run disagreed just after undrain --wait

A tester of the operator's tools drained a link at once after another's undrain. The dry run was safe, and `--wait` listed the stream as exposed.

- **Cause:** A drain judges a stream by its newest generation. For 3 s after an undrain that is the earlier drain's bypass, whose exposure has nothing to do with the new target.
- **Fix:** A stream counts as recovering while the leader is about to retire its bypass.
- **Cost:** `undrain --wait` and `status --wait` take 3 to 5 s after a drain or a failure that needed a bypass.
- **Limit:** A drain that does not follow such a wait can still list the stream as exposed until the leader has moved it.
- **Test:** `TestStreamIsRecoveringUntilItsBypassIsRetired`.
