# Elections without a failure

## Problem

With 300 relays and 4,000 streams, the busiest relay's death under 100 creates a second caused 16 elections in 5 minutes, and re-protection never ended.
Raft already had its own connections and shared no mutex with the requests.

All figures are from a 32-core virtual machine that other builds kept at a load average of 50 to 130, in one run each. Compare only those of one table.

## What I found

A temporary probe logged, every 2 s, how long `runtime.Gosched` took and how long each kind of decision, staging and commit took.

| Cause | Evidence | Fix |
| --- | --- | --- |
| A heartbeat takes four trips through the scheduler: two ticks, the writer, and the follower's reader. A witness request takes about six | One trip took 20 to 50 ms on average and up to 400 ms, and the timeout is 600 ms. In 9 of 11 elections the old leader was alive and learned of its successor | Timeouts grow by the measured lateness |
| Callers of `GetRecentHealth` queued behind a mutex, and each 30 ms of arrivals needed its own assessment | Decisions and answers took 5, 10 and then 55 s, all rising together, while commits took 0.2 s | Callers share the assessment in progress |
| That cache compared pointers. After an outage, a busy leader's staged and applied states never share them again | Each switch between a decision and a waiting answer assessed all links again | It compares contents |
| Reports were merged under the monitor's only mutex | From the code. I did not measure it alone | They are merged outside it |
| While a manager's history lagged, each node's upload asked both peers, over HTTP/1 with two idle connections | TLS handshakes took 7% of the leader's time with 460 nodes | One HTTP/2 connection |
| A watch that missed a batch encoded its entries again, and each table tested every changed stream | 20% of a follower's time, nine tenths of it in those two | The hub waits for its builders, and indexes the changes by node. Building then took 6% at a third of the size |

The last five are all loops: lateness causes work, which causes lateness. My first guess was that the scheduler's queue alone grew to seconds. It never did.

## Timeouts

Go has no priorities, and a goroutine needs a processor even on its own thread. So nothing in the process can put a heartbeat ahead of other work.

| Option | Verdict |
| --- | --- |
| A longer fixed timeout | Every real failover would pay for it |
| More processors than cores, so that the kernel schedules | Not built: it breaks the limit that an operator sets with `GOMAXPROCS` |
| One limit for all heavy work, below the number of processors | Not built: reads, history and TLS would all need it, and it does not help when the host withholds CPU time |
| Each replica announces its lateness (kept) | A timely cluster keeps its 600 ms. A closed connection ends the allowance, so a crash of a busy leader costs no more than before |

The lateness is the sum over 40 ticks of what each waited beyond 10 ms, at most 100 ms each. The maximum would have let one pause lengthen the next failover by seconds.
Relays announce nothing, so a leader also allows three times its slowest recent round on the witnesses.
It also makes two whole attempts before it steps down, because a timeout closes the connections, and the rest of 1.5 s did not suffice for new ones.
The cost is that a leader which is overloaded and then pauses or is cut off is replaced up to 4 s later.

A campaign used to restart after at most 650 ms, also while it waited for the witnesses. One start of all managers at full size thus spent five terms. It now waits for their answer.

With 160 relays and everything on four cores, trips of up to 650 ms caused no election in 80 s.
At full size, with the leader on 2.5 cores and only this change, elections fell from 11 to 2, both after the queue above had stalled the leader for a minute.
