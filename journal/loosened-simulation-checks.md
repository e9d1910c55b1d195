# Checks of the simulation that had been loosened

**Found by** a review of the tests.

| Exemption | Now |
| --- | --- |
| Any repeat after a restart | Removed. It hid [a bug](restarted-gateway-repeats-unsent-feed.md) |
| A gateway with any fault may play on after a suspension | Only one whose links were all down. No answer can wait for that, and the manual lets it play out (combined schedule 1766) |
| A booking does not count toward overbooking before its start | Only while it has sent no packet, or has been deleted |
| An output may keep its initial backlog | Only [while that lasts](output-keeps-initial-backlog.md) |

The third cannot go altogether. The nodes subscribe 15 s before a start, while the previous booking still has the capacity, and send only markers.

The simulation's driver also reported misdelivery in wide schedules such as 688, because it did not follow an open output to the next stream at its address.
`TestWideSeedsThatFoundDefects` has that seed, and 225, 854 and 1186, in which a link [degraded without a fault](lag-and-deferral.md#links-that-degrade-without-a-fault).

`emulate` exempts the probe inside a failed gateway, also one of a pair. P3 allows that: it promises the messages to the partner, whose probe is checked in full
(`TestFailureOfAPairedGatewayDoesNotExemptItsPartner`). It exempts the source's failure because its streams have no backup source.
