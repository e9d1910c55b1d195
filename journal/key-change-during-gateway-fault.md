# A change of an output's key repeats messages if its gateway fails meanwhile (open)

- **Found by** the combined schedules with output changes: seeds 17 and 389 of the first 500.
- **Symptom.** A URL moves between the site's key and that of a gateway which restarts or reads slowly within 2 s of the update. Both gateways send it for up to 2 s.
- **Cause.** Each gateway keeps the old key until the lease is with the URL's gateway, or for 2 s. A restarted one has only the new table, and a slow one loses the lease before it has changed.
- **Tried.** Ending the wait when the partner seems absent. That repeats messages if the partner is only slow (seed 275). Seeds 68 and 479 were fixed by skipping what the partner had sent.
- **Not tried.** Claims that carry the key of each URL, from a lease that outlasts the site's last output.
- **Test.** `TestOutputMovesToAGatewayThatRestarts`, marked as expected to fail.
