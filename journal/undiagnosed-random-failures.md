# Failures of random tests that have no diagnosis

**Open.** All are of `0c6edeb`. No fix has been tried, and none is a marked test.

| Finder | Seed | Symptom |
| --- | --- | --- |
| `TestCombinedSchedules` | 4057 | An output that was removed and added again got messages of the time between, while another gateway was slow |
| The same | 9650 | A gap of 1.3 s at the cut of a pair's link |
| The outside checker of histories | 8303, 8308 | An answer listed a victim that its stream may not displace. Also seen at `2bdc820` |
| The outside checker of requests, in 2 of 30 seeds | 8301, 8321 | A listing showed two paths through one relay, and no `exposed_failures`. Both runs had a `node-down` event |

The outside checkers shared a machine that stalled for up to 174 ms, and a seed does not fix their interleaving.
In two reruns of each of their nine seeds, 5 of 18 runs failed, against 2 of 18 at `2bdc820`.
