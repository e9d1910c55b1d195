# A short GCM tag overflowed its buffer

## Problem

Two runs of the deterministic simulation crashed: one on a zero `bufferID` in `streamlog.Pool`'s free list, one in the garbage collector. With shards in every test,
`TestLinkTestMeasuresACircuitAndDisturbsNoStream` crashed in the first way in about one run of eight.

## Search

| Suspect | Result |
| --- | --- |
| Asynchronous preemption, AVX-512, the concurrent collector | It also crashed with `asyncpreemptoff=1` (2 of 12), `cpu.avx512f=off` (1 of 12) and `gcstoptheworld=2` (2 of 12) |
| Our `unsafe` code, assembly and `mmap` | The simulation runs only the prefetches, which store nothing. Its logs are on the heap |
| The pool's logic and its machine code | No path stores a zero. A dump at the crash showed `{0 15}` for `{4 15}`, in the first element: only the first bytes of the array were zero |

So the preceding object of that size class had overflowed, by at most 4 bytes. `gcmAesEnc` in Go 1.26.8 stores a whole block for the last part of a plaintext, and relies on the tag for the room.
Our tag has 12 bytes. A plaintext of 16n + 1, 2 or 3 bytes therefore zeroes 3, 2 or 1 bytes behind the result. Neither `checkptr` nor the race detector sees assembly.
In the simulation, the datagram that ended exactly at the end of a node's send buffer did the damage, and the heap's layout decided to whom.

A real node's send and payload buffers have spare room, so its packets were safe. Its cookies and handshake responses are sealed into heap slices that can fit exactly, depending on the lengths of the ids and the certificate.

## Decision

Package `gcm` is now the only user of the short tag. It seals those three lengths into a scratch buffer when the destination has no spare capacity. A 16-byte tag would have changed the wire format,
and spare room at each caller would be forgotten by the next one. Its test fails without the scratch buffer, at a plaintext of 1 byte.
