# Pacing within a carrier's policer

## Problem

The pacer held 10 ms of the link's capacity, and up to 24 ms after a late wake-up. The emulator's 50 ms queue forgave that. A
policer has no queue, and its bucket is often 5 ms or 15 KB. The depth had a purpose, though: a loop that wakes
late on a full link loses whatever its pacer cannot hold.

## Depth

| Option | Result |
| --- | --- |
| Depth equal to the bucket | Not enough. A thread can be descheduled between reading the clock and the send, and the next iteration then has a full pacer again. In a model with stalls of up to 30 ms, a depth of 12,000 bytes gave bursts of 25,904 |
| Half of the bucket | Safe on paper for any stall, but it halves both the reservable rate and the lateness that costs nothing. Not built |
| Tell the scheduler when the batch had left, and cap the tokens as of then | Built. The same model gives 13,392 bytes. It costs one clock read in each iteration |
| Exceed the assumed bucket when the guarantees are far behind | It would drop packets just when the host is busy, which is the reported case. Not built |

The depth is the bucket less two packets. One is the pacer's debt, and the other covers hellos, which never
wait. The table exchange also used to bypass the pacer, and would have needed a third. It is now a control flow of the scheduler.

A busy host batches for 2 to 4 ms, and a 15 KB bucket at 100 Mbit/s lasts 1.2 ms. So a link that has used its time makes the loop
wake when its pacer is half full. At first only guarantees did that. A link test then reached 51 of 100 Mbit/s from a busy gateway,
because lending stopped at one bucket for each batch. It now reaches 90.

Measured on two cores that other jobs kept busy:

| Run | Result |
| --- | --- |
| H.264 key frames through the kernel's token bucket of 100 Mbit/s and 15 KB, with `burst_bytes` | No drop, and no frame waited for tokens |
| The same without `burst_bytes` | 7,249 drops |
| A bucket of 5 ms, without `burst_bytes` | No drop, and no frame waited |
| An 80 Mbit/s stream on emulated 15 KB links, which reserves 94.00 of 94.08 Mbit/s | In two runs, no repair in 10 s, no message lost, and gaps of 11 and 12 ms at a relay's kill. The second run had five degrades of 2 to 3 s, during a link test and after the kill. So one bucket in each millisecond is all that this host can do with eight nodes on it |
| Eight fault scenarios of the outside checker, on links reserved up to 98% | All hold, with gaps of 19 to 67 ms |

Five milliseconds of a thin link are less than the two packets of margin, so the default has a floor of eight packets. That number was not tuned.

## Overhead

A reserved rate for each arc would have touched the planner's inner loop, the plans and the tables. Instead the arc's capacity shrinks. The
packer keeps headers within 11% of the payload rate, so a reservation holds at least 900 bytes for each packet, and
900 / (900 + overhead) of the capacity can be reserved. For full packets that wastes 1.6% at an overhead of 38.
The flows are charged IP bytes, and the link is also charged the framing.

## Derating

The first design kept I3 literally: the arc's capacity was its load, falling as streams left. It fails on paper, because a new backup fits
under any failure but the worst without raising the load, so admissions are not blocked. The ledger therefore takes the true
capacity and is overbooked. Only a stream that already holds the arc is checked against the load instead, so it can still be changed or re-protected.

The nodes pace at the higher of the true capacity and what the remaining reservations need. An operator may derate before the
carrier's work begins, and that must not throttle a stream that the circuit still carries.

## One datagram too many

`TestVideoCrossesPolicedCircuitsAndTheCutOfADuct` failed once with one dropped datagram, and then passed 24 times. There were two ways to get that drop, and the log cannot tell which it was.

| Cause | Evidence | Change |
| --- | --- | --- |
| The one spare packet covered a hello, but not a full-size probe, a handshake message and a hello together. All three are due when a cut link returns | `TestHandshakesAndProbesStayWithinADeclaredBurst` exceeded a bucket of 15,900 bytes by 157 | They are a control flow of the scheduler. Padding counts its headers, and on a link with `burst_bytes` a marker leaves in the iteration that has charged it |
| The test's token bucket filter queues one frame, so it overflows if two cores send at once. The hosts' own ARP, IGMP and IPv6 frames were such a second sender | Bursts of 7 kB at a quarter of the rate had no drop in 11,150 frames. With small frames from a second process, 1 of 19,322 was dropped, and none waited for tokens | The circuits of the test carry only the nodes' datagrams |

A third spare packet would have been simpler, but it lowers the rate that a link with a small bucket can reserve.
