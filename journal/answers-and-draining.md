# When to answer, and when to release

## Problem

The leader answered as soon as an entry was applied. An outside client killed the managers right after 20
acknowledged creates, and some of those streams never flowed. After acknowledged removals, a removed site kept
receiving. A deletion removed every table entry at once, so the last second of a file never left the playout buffer.

## What an answer waits for

| Option | Why not |
| --- | --- |
| The stream is `active` | That needs markers, which follow a burst of up to 10 s, and a second log entry. |
| The nodes that the command touched, remembered by the request | A repeated request has no command, and a new leader remembers nothing. |
| The applied position, on every node | A watch that a change does not wake advances only with its heartbeat, up to 450 ms later. |

The state already records what is unconfirmed: the position of each generation and of the last change of URLs.
`Installation` reads that, so the first request and its repetition are the same code. Two records used to disappear
too early for this: a removed receiver when its generation was retired, and a deleted stream at once. Both now stay
until the gateway has the change or its neighbours hold it. The third option serves the rare changes that touch every node.

My first rule counted every node as live that was not reported down. On paper it failed for a dead site behind two
dead relays: nobody reports on it, so each change of the topology would have had an unknown outcome for ever. A silent
node is now live only if links that may be up connect it to a node that reports. That conclusion is drawn only after
the 2 s, when a new leader has heard from everyone, and is followed by a check of the leadership, because no node
reports to a deposed leader.

Waiting requests poll the reports every 4 ms and drop nodes from the head of a list. Waking every waiter at every
report would have cost waiters times reports.

## A higher rate

The source used to police the lowest rate of all generations, so a higher rate needed a second entry from a live
leader ([generations](generations.md)). I considered a signal from the receivers back to the source. It is not needed:
the source takes the new rate at once, and the answer tells the sender when every node has it. A sender that is
early exceeds its acknowledged rate, and the relays still hold it to the old guarantee, so it hurts no other stream.

## Draining

I first gave a deleted stream one more generation, whose marker would follow its last packet ("Add the node protocol's
fields for draining deletes and neighbour copies"; replaced in "Apply a higher rate at once, and mark deleted entries with
a flag"). A marker cannot follow messages that the source still holds, and it cost a subscription on every arc. The
gateways now end the stream in band, and the table needs one flag.

A fixed timer would have been simpler still, but would have held an idle stream's capacity for about 2.3 s at the
defaults, and for 40 s at the limits.

Deleted streams stay in the sorted slice of streams, ordered by id and then number. Deltas, the ledger, outages and
topology changes therefore needed no second collection.

One wait before a refusal is not enough. While a create waits for one deletion, another stream can be deleted and a
third take the first one's capacity, and the refusal would then not be linearizable. So each refusal is planned once
more without the deleted streams, and the request waits for as long as that plan fits.

## What it costs

A deposed leader used to leave its watches silent, and nodes left after 1.5 s. Nothing waited for them then. With I10,
the first acknowledged change after a partition of the leader came after 2.86 s, above the test's limit of 2 s. A replica
without a leader now ends its watches.
In one run on two cores, that time was then 1.42 s.

On 32 cores, the 99th percentile to an answer at Palomar's 50 creates a second rose from 23 and 29 ms to 79 and 91 ms.
Growth size fell from 480 to 95 requests a second in the first build with both I10 and sealed tables. It lacked CPU time:
692 s in the managers and 491 s in the agents, of which 207 s copied a node's whole table for each update.
