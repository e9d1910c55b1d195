# Leader failover

## Problem

Admission must resume within 2 s, and a busy host must not cause elections. Raft's timers detect a
dead leader after one to three timeouts, and the first candidate is refused while its peer still
remembers the leader. That forces a timeout near 350 ms, and the leader's lease cannot be longer. On
two cores at a load average of 15, the logs showed a healthy leader losing its lease, and two split
votes in a row (3.0 s).

## Options

1. Raft's timers at 350 ms (fc1d7c3, replaced in b4fb8f2).
2. **Chosen:** timers and lease at 1 s, and a monitor that counts 600 ms of silence in ticks, polls the
   voters, and starts an election on the replica with the longest log only.

| Measure | Timers | Monitor |
| --- | --- | --- |
| 41 failovers in virtual time, three replicas: median, maximum | 630 ms, 980 ms | 605 ms, 650 ms |
| Elections for each fault, real processes on a busy host | 88 for 80 | 104 for 104 |
| Kill to first acknowledged change in those runs: median, maximum | 1.13 s, 1.91 s | 0.79 s, 1.15 s |
| False elections in 5 minutes beside 16 busy loops | 0 | 0 |

The two busy runs are not a controlled pair: the first had four busy loops, the second two model
checkers and other builds. I expected busy loops to break the 350 ms lease, and they did not. At a load
average of 25, where a process took over 1 s to start, the monitor caused no extra election but
admission took up to 4.7 s to resume.

One pause in the second run took 2.02 s and failed the test's limit. That run kept no history. In the
one slow case that I could inspect (1.22 s), refusals were answered from 0.69 s on. The network was
full, so the first change had to be a delete, and deletes sent to the old leader hang. That probably
explains the 2.02 s too. The test is unchanged.

## Defects that the real-process test found

- A candidate that lost a claim adopted the witnesses' term plus one, and so deposed the winner.
- After an election, each waiting request opened its own TLS connection to the new leader.
- The client reported an error response with a truncated body as final.
- A late response lowered a follower's match index, and `manager add` waited forever (one run in seven).

## Checking the history

About 50 requests overlap in an election, and porcupine tries subsets of the reads. It did not finish
on 3,077 requests. Narrowing the intervals by the orders that results force took it to 9 s of CPU time,
and linearizing equal reads in order of their start to 0.1 s.
