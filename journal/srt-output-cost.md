# The CPU time of SRT outputs

## Problem

A gateway with 150 encrypted SRT outputs and 600 Mbit/s needed about three cores. The aim was three quarters of that, and the goal half.
gosrt v0.19.0 is its newest version. It accepts no socket and has no hook for datagrams: its `Inspector` only copies them, and the send still happens.

## Where the time went

`BenchmarkSRTOutputs`, with `perf record -g` on the receiving gateway for 4 s. Other work shared the 32-core machine. In cores:

| Part | `dbaeebd` | Now |
| --- | --- | --- |
| gosrt's send to the loopback socket | 0.61 | 0 |
| The proxy's read of it | 0.28 | 0 |
| The send to the peer, with the kernel's delivery to the local decoder | 0.59 | 0.46 |
| Receiving and handling acknowledgements | 0.32 | 0.27 |
| Copying and queueing messages, and now also the sender's tick | 0.23 | 0.30 |
| gosrt's timer | 0.18 | 0.10 |
| Encryption | 0.14 | 0.07 |
| Go's scheduler | 0.19 | 0.24 |
| The event loop: link, playout | 0.30 | 0.31 |
| Page faults, collection, monitor | 0.15 | 0.13 |
| Total | 2.99 | 1.88 |

The event loop, the encryption and one send for each packet are the limit of this design: 0.84 cores, or 0.45 of what it takes now.

## Options

Cores of the whole gateway. The steps were measured on two cores that the whole cluster shared, so they compare only within a column.

| Step | 24 outputs of 4 Mbit/s | 12 outputs of 12 Mbit/s |
| --- | --- | --- |
| `dbaeebd` | 0.64, 0.67 | |
| Packets bypass the loopback socket, and an output pushes one batch every 10 ms | 0.48, 0.45 | |
| The goroutine that handles an acknowledgement also sends its confirmation | 0.48, 0.45 | 0.46, 0.45, 0.45 |
| Segmentation offload | 0.44, 0.47 | 0.40, 0.41, 0.42 |

- **The bypass** replaces the connection's unexported `onSend`, and feeds its `networkQueue`. The proxy already reached into four fields.
  `go.mod` pins the version, and a missing field now panics in every test, where it used to turn a correction off.
  The alternatives were a fork, or letting gosrt own the public socket, which loses every correction of received packets.
- **Sending inside `onSend`** would have been shorter. gosrt calls it under the lock of its statistics, which the event loop reads, so one full socket would have stopped the gateway.
- **Batches** go to `congestion.Sender` with the time at which the gateway wrote each message, so the decoder restores the spacing. gosrt sent every 10 ms before, too.
- **The inline confirmation** was expected to gain several percent. It gained nothing that these runs resolve. It stays, at three lines, because it saves 100 goroutine starts a second for each output.
- **Offload** had been [ruled out for outputs](endpoint-offload.md), because a host can drop segmented sends silently. An SRT peer does report that, if a later packet
  reaches it. So the last packet of each batch goes alone, and the first loss report ends offload for the connection. A path with any loss thus gets none of its 10%.
  With error correction it is off, because the peer may send no loss reports.
- **A longer interval** would divide the cost of acknowledgements and wake-ups. Not built: at the default latency of 120 ms it takes time from repairs, and it enlarges the bursts.

## Results

Cores for 150 outputs with a mean of 4 Mbit/s. The runs had only the idle time of a busy machine, so none was quiet.

| Order | `dbaeebd` | Now | Ratio | `srt-live-transmit` |
| --- | --- | --- | --- | --- |
| Alternating | 2.89 | 1.77 | 0.61 | |
| Alternating | 3.47 | 2.19 | 0.63 | 4.15, 3.95 |
| Alternating | Lost messages | 2.30 | | 4.18 |
| Alternating | 3.64 | 2.35 | 0.65 | 3.88 |
| Alternating | 2.28 | 2.30 | 1.01 | 3.42 |
| At the same time | 2.41 | 1.10 | 0.46 | |
| At the same time | 2.79 | 1.40 | 0.50 | |
| At the same time, with a mean of 1 Mbit/s | 1.57 | 0.81 | 0.52 | |

The other load changes a result by a factor of two, which is why the last runs were simultaneous. Five more of those failed for every build, at load averages of 45 to 108.
From the third row on, the build also has this release's other changes to the gateway and its links.
With a mean of 0.5 Mbit/s and the whole cluster on two cores, one pair of runs showed no gain (0.55 against 0.56).

## What stands in the way of more

Each connection has 100 ticks, 100 batches and 100 acknowledgements a second, whatever its rate. An acknowledgement crosses three goroutines, and is confirmed by a send of its own.
With the scheduler's share that is a third of the total, and removing it means handling acknowledgements outside the library.
The package also grew by 250 lines, for the send queue, the writer and the [stateless induction](srt-connection-burst.md).
