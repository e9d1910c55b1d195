# A change of an output's key repeated messages if its gateway failed meanwhile

- **Found by** the combined schedules with output changes: seeds 17 and 389 of the first 500.
- **Symptom.** A URL moved between the site's key and that of a gateway which restarted or read slowly within 2 s of the update. Both gateways sent it for up to 2 s.
- **Cause.** Each gateway keeps the old key until the lease is with the URL's gateway, or for 2 s. A restarted one has only the new table, and so no lease.
- **Fix.** The gateway that gives a URL up asks its partner with which message its output starts, and stops ahead of that.
- **Tried.** Ending the wait when the partner seems absent. That repeats messages if the partner is only slow (seed 275). Seeds 68 and 479 were fixed by skipping what the partner had sent.
- **Tests.** `TestOutputMovesToAGatewayThatRestarts`, and seed 17 in `TestOutputSeedsThatFoundDefects`.
- **Still open.** Seed 389 moves a URL from a slow gateway to the site's key. The partner takes it for dead before either has had a claim, and knows nothing of its progress. Test: `TestOutputMovesFromASlowGatewayToItsSite`.
