# Checksums that survive a rollback

## Problem

The Raft log, its snapshot and the tables had checksums. The playout checkpoint, the spool and the history had none, so a flipped bit
went to air or into a report. `79b422b` must still open each file after a rollback, which rules out one common envelope.
`internal/durable` has the one checksum, atomic write and retry. Each format puts the checksum where the old reader does not look.

| File | Position | Reading a file of `79b422b` |
| --- | --- | --- |
| `playout.gob` | After the gob value | Nothing follows the value |
| `history.cbor` | In the last field of each record | The record lacks the field |
| `history.db` | In the low 24 bits of each value's change number | The number is at most a stored bound. A background task stores those values again |

The checkpoint alone is not synced. It is obsolete before a host can reboot, and a sync would add to the pause of each restart.

## The history

| Option | Cost |
| --- | --- |
| Append the checksum to the value | `79b422b` would read it as part of the record |
| A bucket of checksums by change number | One more random page for each entry that a report reads |
| A bucket of checksums by key | Every key is stored a third time |
| Part of the change number | No space and no page. 40 bits remain, which last 35 years at 1,000 changes a second. One corruption in 17 million passes |

A corrupt value is skipped, so the read gets it from the other managers. The next repair deletes it and pulls their whole history again.
Fetching the one key was not enough, because the key may be what is corrupt. A corrupt page replaces the file, except on a single manager.

## Wrong guesses

- I expected to delete an entry with a corrupt key like any other. It is out of order, so bbolt cannot find it. That now counts as a corrupt page.
- A last field with the checksum seemed enough for the spool. Flipping each bit in turn showed that a lower field count hides it, and
  gives a shorter record that looks like one of `79b422b`. Each record now also starts with a flag.
