# The native protocol

## Problem

`send` and `receive` hold an API token, but they talk to a gateway, and managers must stay off the data path.

## Authorization

| Option | Cost |
| --- | --- |
| Put the token hashes in every gateway's table | A gateway at a remote site would see admin tokens |
| The gateway asks a manager about each token | The same, and a further call |
| A random secret for each stream in the replicated state | New state, and it cannot be revoked without a rotation |
| A short-lived JSON Web Token signed with a manager's certificate key | Chosen: no state, and the gateway needs only the authority |

A new connection needs a quorum, and wall clocks that agree within the ticket's 10 minutes. An open one needs neither.

## Transport

An HTTP/1.1 upgrade on the node's TLS port adds no port, and TCP gives the backpressure: the gateway
stops reading while the policer has no tokens. The end of a transmission travels inside the stream, so it is
repaired and ordered like a message, and `receive` can tell a complete file from an aborted one.

Receivers do not slow the sender, because one slow site would stall all others. A slow one gets a discontinuity.

1 GiB at 100 Mbit/s through a relay kill took 84.9 s with an equal SHA-256, on two cores:
`go test ./test -run SendAndReceiveCarry -transfer-mib 1024`.

## A sender that leaves

After SIGINT, `send` at 1 Mbit/s stayed on air for 55 s. The gateway had 2 MiB queued and had stopped
reading, so the end of the connection waited behind the TCP buffers. Only the last option was built.

| Option | Why not |
| --- | --- |
| Small queues and socket buffers | The gateway cannot size the client's send buffer, and small buffers limit a fast, distant sender |
| The client resets the connection | A reset also destroys the last messages of a sender that is within its rate |
| The gateway writes probes until one fails | A timer, and two of its periods of delay |
| Credit, as QUIC's `MAX_DATA` | Chosen. The gateway can always read, and discards what the rate does not yet admit |

The last datagram now leaves 1.23 s after SIGINT, with a latency of 1.23 s. Credit is negotiated by a
header, because an older client takes any frame for the gateway's last.

## Tiny messages

The policer counts payload, and a record has 4 bytes of header. One-byte messages at 1.5 Mbit/s on links of
2 Mbit/s lost data after 3,025 of 200,000 bytes, and `send` reported success. A second meter now counts the
packets that the source really publishes. Only inputs with backpressure obey it: for UDP it would drop
what idle links can carry.

## Pipes

`send` sent what each read returned, so 4,096-byte writes gave datagrams of 148 and 1,168 bytes. Always
waiting for a whole message would hang a program that sends a line of text and waits. A timeout alone
would still cut slow MPEG-TS. So input that has the sync bytes waits, and other input has the timeout.
