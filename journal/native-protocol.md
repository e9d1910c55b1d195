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
