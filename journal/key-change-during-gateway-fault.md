# A change of an output's key repeated messages if its gateway failed meanwhile

What this entry leaves open has since been fixed: see [one owner for each output](output-ownership.md).

- **Found by** the combined schedules with output changes: seeds 17 and 389 of the first 500.
- **Symptom.** A URL moved between the site's key and that of a gateway which restarted or read slowly within 2 s of the update. Both gateways sent it for up to 2 s.
- **Cause.** Each gateway keeps the old key until the lease is with the URL's gateway, or for 2 s. A restarted one has only the new table, and so no lease.
- **Fix.** The gateway that gives a URL up asks its partner with which message its output starts, and stops ahead of that.
- **Tried.** Ending the wait when the partner seems absent. That repeats messages if the partner is only slow (seed 275). Seeds 68 and 479 were fixed by skipping what the partner had sent.
- **Tests.** `TestOutputMovesToAGatewayThatRestarts`, and seed 17 in `TestOutputSeedsThatFoundDefects`.

## From a slow gateway to the site's key

- **Cause** in seed 389. The URL's gateway held the lease, so its partner adopted the new key at once. It then lost contact, and waited for the site's queue to empty
  before it changed the key. Its partner took over meanwhile, and both sent the URL for up to 2 s.
- **Wrong guess.** That neither gateway had had a claim.
- **Fix.** A holder without contact changes the key at once, and its query tells the partner how far the URL has got. A gateway that has already lost the lease stops when its partner answers that it sends the URL.
- **A second cause** in the same seed, with other timing. The slow gateway got the lease back without contact, so it never began to send the site's outputs, and kept its own key.
  Its partner had changed the key on the handover, took the lease again, and both sent the URL for 100 ms. A holder without contact now changes the key in that state too.
  Doing so for every holder that is not yet exclusive lost a message in an ordinary handover.
- **Test.** The seed, in `TestOutputSeedsThatFoundDefects`.
- **Still open.** Until the URL's gateway has the update, it cannot know that a partner which has taken over sends the URL too. A partner that waited for it would leave the URL of a dead gateway silent.
  Test: `TestOutputMovesToTheSiteKeyDuringATakeover`, which repeats the table's delay of 200 ms, and repeated 2 s more before the fix.
  From reading: if a slow gateway never gets the lease, the partner starts after 2 s at its own position, so that gateway's lag is lost, with a counted discontinuity.
