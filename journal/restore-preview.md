# What a restore changes, and a backup of the history

## Problem

A restore undoes every change after its backup. In a trial, it ended an extended match and lifted a blackout, and printed
only the number of streams. The history had no backup at all.

## What to compare the backup with

| Option | Managers run | Managers stopped | Their disks lost |
| --- | --- | --- | --- |
| The API's list of streams | yes | no | no |
| This manager's stored log | no: the storage is locked | yes, but it may be behind | no |
| The gateways' installed tables | yes | yes | yes |

The last column is the usual reason for a restore, so only the third option was built. It also needs no second path for the
other two cases. A gateway remembers the entries that it has installed and gives them, without routes, to a manager's certificate.
The other side of the comparison is the code that builds tables, applied to the backup's state.

A booking more than an hour ahead is in no table. In a backup of yesterday, today's match is such a booking, and comparing
plain tables would report that it goes off air. The preview therefore includes deferred bookings, and selects by time on both sides.

It does not list a booking that has not started, nor ask a gateway that was added after the backup.

## The history's format

A copy of `history.db` would be simplest, but one replica may lack what the two others have confirmed, and a
request ends after 2 minutes while the file can have 16 GB. So the backup reads pages of 20,000 entries from the merged replicas, in key
order. Each is a gzip member with its own checksum, and an empty page marks the end. The pages are no snapshot of one instant, and need not be: the
highest revision of a key wins, so importing them is the same merge as a repair.

The first version imported the pages up to a damaged one. Keys sort by kind, so that can restore a stream's spans without some
of its incidents, which turns outages into good time. Now the file is verified first, and a damaged history is left out whole.
The state is still restored, because an operator who needs it cannot wait for a better file.
