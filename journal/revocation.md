# Revocation, rotation and expiry

## The problem

Credentials were checked once, at the start of a connection, and only the managers knew what was revoked.
On `c0872c7`:

- Four seconds after `token revoke`, that token's `send` and `receive` were still running, and a valid sender could not connect.
- With a certificate that had 29 days left, neither `status` nor the events mentioned it.
- A manager could not be revoked, and `manager remove manager-22` reported success.
- All of 17 requests that stalled in their body were open after 30 s: on the API and replication ports of each
  manager, on a relay and on a gateway. Only the API's handlers had a body deadline, and Go reads an unread body before it answers.

The options below were compared on paper. Only the chosen ones were built.

## Who changes the trusted authorities

| Option | Rounds of copying | Why not |
| --- | --- | --- |
| Roots in the replicated state, carried in each table | 1, in theory | A stolen manager key could add a root of its own. A restore would bring the old root back. A node with an empty disk starts from `ca.crt`, so that file needs a last round anyway |
| Cross-signed certificates | 2 | A link handshake is one datagram, with room for one certificate |
| **`ca.crt` holds two roots, and SIGHUP reloads it** | 3 | Chosen. Only an operator with access to the host changes what it trusts |

The first plan was roots in the table. What the files lack is a check, since a step taken too early cuts a node off.
So each node reports its issuer and roots, and `ca switch` and `ca retire` wait for those reports. The same
records give the expiry warnings. They are replicated, because the node that most needs a warning is the one that can no longer report.

`ca switch` also replaces the nodes' keys. `ca.key` lies in one directory with every `node.key`, so
certifying the old keys again would protect against almost no real theft.

A `tls.Config` holds a fixed pool of roots, and a client has no hook to replace it. Package `pki` therefore verifies in
`VerifyConnection`, which [the first design](credentials.md) avoided because it can fail open. No other package builds a
configuration, the names are still checked by `x509.Verify`, and tests try another authority in each direction.

## How a revocation survives a restore

Revocations are permanent, so they form a grow-only set, and any two copies merge by union. Every table holds the
set. The difficulty is the way back: if managers believed any node, one stolen relay key could revoke the whole cluster.

| Proof | Why not |
| --- | --- |
| None | As above |
| A MAC with a secret in the state | A backup from before the secret existed, such as every one of `c0872c7`, cannot verify it |
| For a token, a preimage that only its revocation discloses | Needs no key, but nothing like it exists for nodes |
| A signature on each entry | Each must be renewed after a rotation, and is four times the size of its entry |
| **One signature of the leader on the whole list** | Chosen. It is made in the revoking command. The leader signs again when the signer is no longer trusted |

Two concurrent revocations would each sign a list without the other. `Apply` therefore rejects a list that does
not include the current one, and the request is decided again.

Reports alone leave a window after a restore, in which a revoked admin token could create another. So `restore`
first fetches the lists from every node that it can reach, and reports cover only the others.

Keeping revocations created a new way to lose a cluster: replace the first admin token, then restore an older backup, and
neither token works. A new epoch therefore creates an admin token if none remains.

The cost: a revoked token stays in every table as 16 characters, and each revocation sends every node a snapshot.
That suits hundreds of revocations. A program that revokes thousands of tokens would need the list in its own record, with deltas.

## Removing a manager

Revoking first leaves a member that counts in the quorum and cannot vote, if the removal is then refused. Removing
first loses the revocation when the leader removes itself or dies. So the request commits its intent, then removes,
then revokes, and any later leader completes it.

A wrong guess: the commit "Revoke managers and tokens on every node, and rotate the authority" made every removal permanent.
`TestDeadManagerIsReplaced` failed, because operators remove a dead manager and add it again once it is repaired. `remove` now
raises a counter, and `add` raises it again; odd means revoked, and copies merge by the maximum. Only `manager revoke` is permanent.
That has a cost: a replica with an old disk would reject a readmitted leader, and so never receive the entry that readmits it.
A replica without a leader therefore fetches the other members' lists.

A revocation names the id and not the key. The managers may never have seen the key of a dead host, and a
cut-off date would not do, because `renew` certifies the same key again.

## Event numbers

A restore reset the sequence numbers, so a reader waited until the new log had passed its old position. Adding the
epoch to the cursor would have helped only new clients. The numbers now jump to a multiple of the epoch, which also
corrects the dashboard and existing scripts. The jump is a command in the restored state. Deriving it from the log position
would have renumbered events on some replicas of a cluster that was restored before its upgrade.

## Left open

A ticket that was signed with a stolen manager key names no real token, so no revocation closes its connection.
Closing every connection of a revoked signer would take honest senders off air when a manager is removed. Tables that
list the valid tokens would solve it, and would also close the connections of a token that a restore has undone.
`connections-without-tokens.md` has the later fix.
