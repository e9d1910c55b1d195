# Transport stream checks

## Problem

An encoder that kept sending without its PAT, PMT or video was `good` and 100% available, and its backup stayed on standby.
A take whose encoder had not started silenced its outputs with no alarm.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Parser | A demultiplexing library; our own | Our own, with three fuzz targets. The checks run on the event loop, see packets that span messages, and need no PES payload. No library was measured |
| Clock of the deadlines | The PCR; the arrival | The arrival, because a missing PCR is one of the defects. Each limit gets 400 ms more, and a pause adds at most 250 ms, so a sender with bursts of 1 s misses none |
| PCR limit | 100 ms as written; more | 100 ms would flag ffmpeg's own radio, still pictures and dropped pictures. A sender is at fault only if it has left three PES packets without a PCR |
| Verdict | Impaired; off air | Off air for a defect, because a decoder that tunes in shows nothing. Errors stay impaired |
| Both inputs have the defect | Ignore defects then; a fourth score | A fourth score, so that errors and pauses still decide. It is an odd lease rank, which an earlier partner orders correctly |
| Lasting errors | 3 errored seconds; 3 intervals of 400 ms | The intervals. Seconds take 2 s to switch |
| A silent taker | Make the taker due from its cut; fail the displaced stream's output | The second. The receiving gateway knows both streams, and one rule covers both kinds of take, and a site that loses only the taker |

A wrong guess: a reopened input should forget its defect. A standby without a PAT was then good until the checks found that again, and won the lease
when a merge became a switch. `TestOperatorSeesExcessSkewAndAnInputWithoutProgramme` showed it.

## Cost

Two cores of a busy machine, alternating with the commit before the checks.

| Measure | Before | After |
| --- | --- | --- |
| `Monitor.Record`, 1,316 bytes of MPEG-TS, three runs | 312 to 367 ns | 162 to 199 ns |
| The same with another payload, as of the emulator's probes | 57 to 61 ns | 43 to 57 ns |
| Source gateway, `BenchmarkTransportStreamSource`, six runs | 0.300 cores (0.261 to 0.329) | 0.302 (0.266 to 0.338) |
| Its relay | 0.139 | 0.138 |

## Public samples

We replayed 131 files of `tsduck/tsduck-test` and `androidx/media` at the pace of their PCRs. Of the 38 with at least 1 s, 23 had no finding.
A separate script that only counts continuity errors and PAT packets confirmed a real fault in each of the other 15:
11 have continuity errors, 3 have a single PAT, and 1 has a PAT without a programme. The two counts were equal in 8 of the 11, and at most 3 apart.
