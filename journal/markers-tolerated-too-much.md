# Markers tolerated more than their symptoms

**Found by** a review of the tests. No bug was hidden behind them.

| Test | It tolerated | Now |
| --- | --- | --- |
| `TestOutputSeedsWithAnOpenDefect`, `TestLateContributionStaysWithItsBooking` | The oracle reports only the first breach of a kind at an output, so any later one there passed too, and so did a repeat of any length | The oracle counts the breaches. The markers bound that count, and name both ends of a repeat |
| `TestLinkTestAddsOneRoundTripBehindALongThinPolicer`, `TestMaxLatencyHoldsAcrossNodesThatWaitForACore` | Any latency | 300 and 240 ms, where 206 and 222 occur |
| `TestAGatewayWithTwoThirdsOfItsCPUTime` | 6 kept streams at the source, which keeps 9 | 8 |

The second and the last test are deterministic, so they now fail once their bug is fixed.

`TestInputKeepsAnEncoderThatReturnsToItsOldKey` loses 93 to 107 of its 400 messages, and has no bound on that: a stall of the host can trigger the same bug at an earlier key.
Each message must still be intact, and the loss reported.
