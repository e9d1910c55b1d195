# Previews that equal their results

## Problem

A derating's preview named other streams than those that moved. The preview replanned one stream at a time, in order of id. The
reconciler replanned all candidates in parallel, so its result depended on which plan was committed first.

## Options

| Option | Outcome |
| --- | --- |
| Store the preview's plans and replay them | Not built: the plans go stale with any other change, and an action without a preview needs the old path too |
| One stream for each log entry | Not built: restoration worked that way, and took 35 to 72 s for 371 streams, because background entries are 100 ms apart |
| Ordered batches, run by both the reconciler and the preview | Chosen |

A batch holds up to 64 streams. Eight are planned in parallel on one state and applied in order, and one that no longer fits is planned
again. Both sizes are guesses, not measured optima. Restoration uses the same batches: the 371 streams were back at the first poll, 0.5 s after the deletion.
The duration of a drain at Palomar's size has not been measured again.

## What failed

- The first version repeated a withdrawn move at once, without a backoff. An evacuation now ends when a batch does not settle, and the timers of each stream take over.
- The virtual test cluster blocked its step on a request that waits, which the real leader does not. It now keeps such requests pending.
- The "safe" preview of a site's last live relay was not a fault of the preview alone. The action also moved the stream to the dead relay, and only
  the missing confirmation held it back. The move is now refused, so both report a blocked stream.
