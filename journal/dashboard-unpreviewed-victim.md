# The dashboard pre-empted another stream than its preview

A tester of the dashboard changed a stream with the CLI between Preview and Create. The create took a stream off air that the preview had not named.

**Cause.** Nothing tied the request to its dry run. The page's deletions already sent a `selection` or an ETag, but the API had no such condition for a displacement.

**Fix.** The answer to a request with `preempt` or `take_outputs` has a `selection`. A request with it fails with 412 if it would displace other streams, which the leader
checks on the state of each of its decisions. Create, Edit and Extend send it, and need a new preview after that failure.

**Test.** `TestOperatorActions/ChangedVictim`, in Chromium.

**Cost.** A request with a `selection` is planned at least twice.
