# Tests on shards

CI took 48 minutes on 32 cores, because it ran one package at a time. Many tests measure gaps on the wall clock, and some use fixed ports.

| Option | Result on 32 cores |
| --- | --- |
| One package at a time | 48 minutes |
| 20 tests at once on shared cores, beside other work | Of 173 jobs, 20 process tests failed and 2 packages exceeded a limit of 200 s |
| Shards with their own cores and network namespace | 5:53 with the linters: 43 s of building, 126 s of package tests and 183 s of process tests. None failed. |

- **One job for each test.** By package, `test/` alone needs over 10 minutes. With one shard a package stays one job, so its parallel tests still overlap their waits.
- **Package tests also get their own cores.** Those of the managers, SRT and the node use the wall clock, and one takes its cores away at nice -19. One rule for all needs no list.
- **Two phases.** The process tests run when no compiler or simulation does, because virtual cores share caches and a disk. The longest test takes about 2 minutes.
- **The race detector follows imports.** The former list missed packages with goroutines, such as the archive, the spool and `udpbatch`.
- **Linters at idle priority** need no phase of their own.

A namespace with only a loopback device silently skipped the IPv6 case of one test, which asked for a routed interface. It now probes `::1`.

## Two cores, without root

Run in parts of at most four minutes, the tests took 45 minutes in total, and the test binaries 7 minutes with an empty build cache. That found two faults:

- Two tests dropped TCP segments with a packet filter, which needs `CAP_NET_ADMIN` on current kernels, so they passed only as root. They now use `IP_MINTTL`.
- The dashboard once gave "unknown or revoked" for an expired token. A read that starts between the sign-out and the reload lacks the token, and its 401 replaced the first reason.

## Whole runs

Both are of `9313eee6`, with 2,432 tests.

`.ci/run` passed five times in a row on an idle 32-core machine, in 574, 495, 464, 457 and 467 s. The first run installed the tools and had an empty build cache, and the second was in another checkout.
An attempt on a copy without the git history failed in the build, because the upgrade tests compile the previous release from it.

`go tool runtests` passed in a fresh clone under `taskset -c 30,31`, in 80 minutes and 1 s: 630 s of building, 2,132 s of package tests and 2,039 s of process tests.
It took 101 minutes of CPU time. The machine's other 30 cores were busy throughout, and several benchmarks and seven minutes of another CI run also used these two. It was not run on two idle cores.
