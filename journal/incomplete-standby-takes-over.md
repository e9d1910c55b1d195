# A standby that had just joined turned the holder's stall into loss

- **Found by** a tester. The holder paused for 150 ms soon after its partner's restart, and the site's output skipped the rest of its buffer.
- **Cause.** The standby took over with nothing to send, and an incomplete holder does not hand back.
- **Fix.** It waits until its own first message is due. A holder that resumes before that keeps the lease.
- **Cost.** If the holder has died, an SRT decoder connects to the standby only then.
- **Test.** `TestIncompleteStandbyWaitsForAStalledHolder`.
