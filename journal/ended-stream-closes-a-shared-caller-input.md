# The end of one stream disconnected another with the same SRT caller input

- **Found by** a tester of the connectors. The other stream lost one SRT latency, and so did the one that ended.
- **Cause.** Inputs with one URL share a schedule, so that a booking can take over its predecessor's connection. In it, an ended stream precedes a running one, and gives way to it at once.
- **Fix.** Neither rule applies between concurrent streams that have an open endpoint each.
- **Test.** `TestEndOfAStreamKeepsAnotherInputWithTheSameURL`.
