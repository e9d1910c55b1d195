# A hold queue kept less than the burst plus 2 s of small messages

**Found by** a tester who read the code. A unit test then lost 11% of a hold's messages of 188 bytes at 8 Mbit/s.

**Cause.** The limit was in payload bytes, but a queue charged 32 bytes more for each message. A receiver's queue also holds the framing.
The backlog of an output and the queue of a native receiver had the first mistake too.

**Fix.** A queue's size is the larger of its payload and its entries, and no longer their sum. A hold queue has 10% more room for framing.

**Test.** `TestHoldOfTheBurstPlusMaxHoldTimeLosesNoSmallMessage`.
