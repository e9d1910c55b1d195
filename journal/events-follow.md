# `events --follow` exited early or followed nothing

A tester of the CLI found both.

- With `--timeout 10s`, it exited when one manager died after 12 s without an event. The wait for an event had used up the retry timeout.
  That now starts at the first failure, and the retries do not wait. Test: `TestWaitForEventsDoesNotUseUpRetryTimeout`.
- With `--target r2:r1` it printed the past events of `r1:r2` and no new ones. Only the manager's search accepted either order.
  `EventFilter.Matches` now does. Test: `TestEventFilterMatchesLinkEndsInEitherOrder`.
