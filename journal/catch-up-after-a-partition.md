# The backlog after a partition

**Problem.** Nine links of an 18-relay network were cut for 5 s. In the simulation, gaps of over 1 s followed the repair, also at receivers that had never been cut off.
The source keeps 10 s, so each cut-off receiver fetches its backlog over links that have little idle capacity.

| Cause | Fix | Gaps over 300 ms after the repair |
| --- | --- | --- |
| Only a gateway that had lost every link marked its requests as a catch-up, which waits behind new packets | Any outage longer than a relay's cache counts, and relays pass that on | 17, up to 2.8 s |
| One old repair of a single packet counted as "new packets are late", which put the whole backlog first | Only the new packets count | 17, up to 2.9 s, and none at a receiver that had kept its path |
| The short end of a backlog overtook its start, so no receiver could deliver in order | The two take turns | 0 |

Each row includes those above it. With the last two fixes alone, five gaps remained, up to 0.76 s.

On real processes, connected receivers of streams below 1 Mbit/s still fell up to 3 s behind. One deferred packet in 100 ms exceeds such a stream's headroom, so the new
packets became late, and then the backlog went first. That packet now waits 600 ms while new ones are over 50 ms late.

## Open

- A link serves one stream's backlog from its oldest packet. Receivers that have got further wait for those behind them, in one simulation for 4.5 s. A cursor for each position would divide the same idle capacity.
- Receivers behind a relay that forwards nothing keep requesting repairs, which the relay fetches and discards. Such repairs probably take the rate of a shared link in seed 5 of `TestOverlappingFailures`.
- After an outage beyond the source's retention, a relay waits until each of its parents has reported the packets expired. One that has only a standby feed never does, which cost 4 s.
