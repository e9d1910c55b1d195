# A take just after a move between two gateways' keys mixed both streams

- **Found by** a tester of the outputs. A URL with a latency of 3 s moved to the other gateway's key, and 0.5 s later a stream with 200 ms took it. The decoder got both for 2 s.
- **Cause.** The first gateway sends the URL for one more latency. The taker has no output there, so nothing displaced it.
- **Fix.** That gateway asks its partner every 20 ms where to stop. From 40 ms before a take's cut, the response is the start of the epoch, so it stops at once.
- **Cost.** Such a take pauses the output for up to 40 ms. A taker without a latency can overlap for up to 20 ms, and the queries need the pair's link.
- **Rejected.** Omitting a taken URL from the first gateway's table. That would pause the output for the taker's whole latency.
- **Test.** `TestTakeEndsTheMoveOfItsURLAtTheOtherGateway`.
