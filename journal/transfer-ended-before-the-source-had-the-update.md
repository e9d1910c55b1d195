# A URL that moved between two gateways' keys was silent until the source had the update

- **Found by** the transfer schedules, in seed 294. The managers died 20 ms after the commit, and 0.9 s were lost.
- **Cause.** The second gateway starts with the first message that the source marks. The first gateway stopped 2 s after its latency, even if unmarked messages were still arriving.
- **Fix.** That timeout now counts from the last unmarked message. If the source never gets the update, both gateways assume the mark at the same age of the start.
- **Wrong guess.** That the second gateway's table was late, as in the [open case](move-between-two-gateway-keys.md).
- **Tests.** `TestGatewayKeepsAMovedURLUntilTheSourceHasTheUpdate`, and the seed in `TestTransferSeedsThatFoundDefects`.
