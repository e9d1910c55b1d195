# Reordered links left the ledger inexact

Found by reading, and confirmed by a test. After a topology change that reorders the links of a source pair's gateway, the ledger was no longer the sum of the plans.

**Cause.** The detour of a pair's own link is derived from the gateway's last primary child, in the order of the links. A topology change
kept the old reservations and only renumbered them.

**Fix.** A change of a paired gateway's links sums the plans again. Without bookings, that needs cluster version 3, because it can refuse a topology that earlier builds accept.

That left the bug below version 3. A tester of the operator's tools showed that later creates then overbook a link, and that no manager could read the next snapshot.
The leader now refuses such a topology until `raise-version`. A snapshot that `78c6add` has overbooked in this way opens, because refusing it would lose every reservation.

**Tests.** `TestReorderedLinksOfASourcePairKeepTheLedgerExact`, `TestReorderThatMovesADetourNeedsClusterVersion3`, `TestOverbookedSnapshotOpensWhole`.
