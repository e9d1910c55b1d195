# Signed grants

## The problem

The serving relay wrote a grant from its own table and gave it to whoever asked. So a compromised relay could obtain any stream with one query, and could invent
a priority to take idle capacity. The asker must present something that only the plan's nodes have.

Constraints: any manager seals tables, a failure starts hundreds of grafts within 200 ms, and no manager need be alive then.

## Options

| Option | Result |
| --- | --- |
| Each manager signs with its certificate | Not built. The asker's and the server's tables usually come from different managers, so every hop must verify. A relay knows only its own manager's certificate, and one is up to 780 bytes |
| The leader signs at admission | Not built. Every change of an end, a rate or a priority needs a signature in the log, and a revoked leader invalidates its streams' grants |
| A secret for each stream, without a signature | Not built. It stops the leak, but a relay outside the plan cannot check the rate and the priority |
| One Ed25519 key in the replicated state | Chosen. Signatures are deterministic, so equal entries have equal grants, and tables need 32 bytes to verify them |

The key is as secret as the SRT passphrases in the same state. A revoked manager knows it, so each revocation of a manager or node replaces it. That sends all tables again, as a revocation did before.

The grant travels only in the request for a graft. Queries reach the whole backbone, so they would publish it. It names the node's newest generation, not the stream's:
a relay that a change removes from the plan still gets entries during that change.

| Where a new signature is verified | Result |
| --- | --- |
| On the event loop | Not built. The load below would stop a relay for several ms in the middle of a failover |
| Afterwards, with the graft admitted at once | Not built. A forged priority would displace real grafts until the verdict, again and again |
| In one background task for each engine, which the graft waits for | Chosen. The loop looks for the verdict every 1 ms. A peer may have 256 requests waiting |

## Cost

`go test ./internal/control/tablefeed -run XXX -bench PalomarTables -benchtime 1x -count 4 -cpu 1`, CPU time for each of Palomar's 400 streams, on a busy host:

| | Without grants | With |
| --- | --- | --- |
| Admission | 15.0 to 15.3 ms | 14.7 to 15.7 ms |
| The updates of all 200 nodes | 4.8 to 5.0 ms | 4.9 to 5.3 ms |
| Sealed records | 53 kB | 82 kB |

A generation is signed once, by the first table that needs it. The rest of the 5% is the 76 bytes in each entry and in each neighbour's copy.

## What went wrong

Shards that started with a delta never got the key, and refused every graft. 18 of 60 sharded schedules showed it.

## What remains

A grant is a bearer token. A compromised relay that makes a false offer during a real failure gets the grant, as it would get the stream on a true path. Binding the grant to its holder
needs a signature by the starved node for each graft.
