# A stream with a revoked source got new generations forever

Found by a tester of the core promises, on a stream with a remote backup source.

- **Cause:** Every plan includes that source, so each one seemed to need a move and a bypass.
- **Fix:** A move or a bypass must leave something that is unavailable (`leavesElement`).
- **Test:** `TestStreamWithARevokedSourceSettles`.
- **Cost:** The leader still runs the planner for such a stream once a minute.
