# Faults that were seen and not confirmed

None has a reproduction on an unloaded machine, or a test.

| Finder | Symptom |
| --- | --- |
| A tester of the core | On two cores, a CPU loss of 300 ms led to stalls of 2 s. A pair's output lost 0.1 to 1.5 s that a single gateway delivered |
| A tester of the SRT fixes | One overloaded run had 150 corrupt messages although the input [checks its keys](srt-input-used-an-old-key.md) |
| The outside checker of histories | Six messages were lost uncounted before the only gateway was terminated, beside a stall of 84 ms. It fits the [end of a released stream](orderly-restart-at-a-handover.md). 35 runs with only that fault had no such loss |
| The same | Two sites lost about 2.3 s of one reliable stream, 2 s after the only gateway of one had restarted. The run was not recorded, and 43 repetitions of its seed, 41003, had no loss. Nor had 56 other runs with faults of only gateways, beyond a take and a replaced output |
| The checker's requests in the simulation | In 320 schedules, four left a request unanswered. That driver is not in the repository, and lacks the leader's claims |
| A tester of the upgrade | On starved cores, a URL moved between the site's key and a gateway's, and that gateway stopped after `drain --wait`. 4 of 42 steps lost up to 0.9 s, and none of 14 at `bd7f0b3`. One direction has [a fix](drained-gateway-fails-during-a-move.md) since |
| The same | Outputs had no fresh content for 7.7 s after a pause, a restore and a kill, with managers of `78c6add`. Four reruns did not show it |
| The benchmark | Two of three quiet runs of `peak` at `51c7045` had violations, and none of three at `78c6add`. Their kinds were not recorded |
| Combined schedule 41881 | A pair that got its outputs back while its first gateway had a backlog started them 1 s late. The seed passes since links have [windows](link-window.md), but no fix aimed at it |
| An outside check on a loaded machine | After a restore from a backup, a report showed 100% availability over an outage in 1 of 4 runs, and in 1 of 3 with `dbaeebd` |
| The same | With one interface stalled, other links lost messages in 2 of 10 runs. With large GSO batches dropped, 5 of 6 runs lost some; the one that was measured lacked CPU time. On an idle machine, two runs of the first and one of the second lost nothing |
