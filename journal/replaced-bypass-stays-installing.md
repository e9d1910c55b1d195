# A stream whose bypass is replaced stays `installing`

**Open.** A tester of `9c62325` found it. A stream with a remote backup source has a bypass, and a second failure leaves one receiver reachable only from
the source. The stream is delivered, but stays `installing` until the repair, and blames a healthy gateway.

By reading, `losesPath` keeps the old bypass and `listWithdrawable` the new one. That commit stays, because without it such a stream is off air
if both relays fail together. It has no test yet.
