# "Nothing on air changes", and then it did

A tester of the operator's tools ran `restore --dry-run`, got no change, and restored. That undid a take and an input selection. In another run it left a stream
off air, because its relays had been replaced since the backup. Bookings that had not started were never listed.

**Cause.** The diff named seven fields by hand. Gateways reported neither links, routes nor future bookings, and the dry run skipped the amendments that a restore makes to the backup.

**Fix.** Every node serves its table. The diff describes the fields that it knows, clears them, and compares the rest by value. It also lists the outputs whose content changes,
the links that differ, and the streams whose links are gone. Bookings that no gateway has yet come from a copy of the manager's own log. Whatever it cannot compare, it says.

**Limits.** An automatic switch of inputs is in no table, so the list of outputs follows the last manual selection. The line "selects its primary input" still appears.
Gateways of `78c6add` report no paths.

**Tests.** `TestEveryFieldOfATableIsCompared` finds the fields by reflection. `TestRestoreChangesExactlyThePreviewedOutputs` restores after random changes in the simulation.
`TestPreviewListsReplacedRelaysAndLaterBookings` covers the topology and the bookings.
