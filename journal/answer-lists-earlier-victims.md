# An answer listed the victims of earlier requests

The outside checker of histories found, in 2 of 30 seeds, an answer whose `preempted_streams` named a stream that its own stream may not displace.

- **Cause:** The field listed every stream whose `preempted_by` was the request's stream. An update with `preempt` therefore repeated the earlier victims, also one that
  lowered the priority below theirs. The dashboard's preview of such an edit said that it fits only by displacing them. No stream was displaced wrongly.
- **Fix:** The answer lists the victims whose schedule changed since the request's first command. A request that changes nothing may be a retry, so it lists
  those of the stream's victims that the stream may displace.
- **Test:** `TestAnswerListsOnlyTheVictimsOfItsRequest`.
- **Not shown:** The two runs' records were not saved, and ten more runs had no such answer. The cause comes from reading the code.
