# What a gateway's step visits

## Problem

Each step polled every input, with a system call for a UDP socket, and visited every receiver with a playout buffer. The history sampled every stream ten times a second.
Several timeouts also relied on the loop's periodic tick.

## Options

| Option | Result |
| --- | --- |
| An exact deadline for every state of takes, moves, drains and leases | Not built. They read other streams' state in dozens of places, and a missed event would stall a cut |
| Events and a deadline heap, with polling only while a pipeline depends on another stream or gateway | Chosen |

An input has an event from epoll or its own `Poller`, and a receiver from the engine. `needsPolling` lists the states that are visited in each step, and at least every 5 ms.
A stream with a lease is one of them, so a pair's silent streams still cost a visit for each heartbeat.

With 100 silent streams beside it, one message takes three visits, and silence takes none and leaves no deadline (`fixedcost_test.go`).

## A wrong guess

The order of the inputs seemed irrelevant. In the order of their events, two overload schedules kept 10 and 11 of 24 streams in place of 14.
Visiting the due inputs in order of their stream numbers restored the earlier counts, and their sum over 60 further seeds.
