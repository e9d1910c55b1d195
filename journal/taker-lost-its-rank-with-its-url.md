# A taker lost its rank when it replaced its URL

**Found by** a tester of the connectors. A stream had taken a multicast group with one `interface`, and an update named another. Both streams then sent to the group.

**Cause.** A new URL inherited the rank only from a URL whose address it shared. Two interfaces share none, although each shares that of a URL without an interface.

**Fix.** A new URL also gets the rank with which the stream already takes the same output of the other stream.

**Test.** `TestTakerKeepsItsRankAtAnotherInterface`.
