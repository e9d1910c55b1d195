# An added receiver got content from before its start, after a long pause of the source

- **Found by** a tester of the core. A sender used a fifth of its rate, and its gateway paused for 13 s. A receiver that was added 3 s into the pause got those 3 s.
- **Cause.** A receiver needs no mark once its start is older than any message can be. That age assumes that the source holds `burst_ms` plus 2 s, but its queues limit bytes.
- **Fix.** The source discards a message that has waited longer and may precede the latest start, as a counted `input-loss`.
- **Cost.** The other receivers lose those messages too.
- **Test.** `TestAddedReceiverOmitsABacklogThatIsOlderThanAnyMark`.
