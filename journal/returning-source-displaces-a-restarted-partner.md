# A returning source gateway displaced its restarted partner, and aired its backlog

- **Found by** a tester of the core. The holder was paused, its partner took over and later restarted, and then the first returned. Receivers got 1,251 messages again, 15 s old.
- **Cause.** Terms were only in memory. The restarted gateway took over in term 2, below the absent holder's 3, whose old epoch then superseded the new one at every node.
- **Fix.** A gateway stores the highest term of its source leases in `term.json`. If it takes over without having heard its partner, it starts above any term that the partner can hold.
- **A second cause** still lost 0.4 s in 4 of 5 runs, and once repeated 5 s. The bypass around the absent source lists the two sources in the other order, so the table said that the backup source was still being added.
  The restarted one then published without a term. Only a generation that precedes the base now counts (`TestBypassOfADeadSourceLeavesItsPartnerNotPending`).
- **A third cause** repeated 5 s with a remote backup source, in 2 of 6 runs. A relay without a feed took the returning gateway's epoch, and its children followed, because they refused only the epoch just before the current one.
  They now also refuse eight earlier ones, if the current term is higher (`TestFlowingNodeRefusesAnEarlierTermThatItHasLeft`).
- **Rejected.** Letting the returning gateway yield at its partner's first claim: its markers reach the nodes before that. A term from the clock: an epoch has only 15 bits for it.
- **Cost.** A gateway that restarts while its partner is down starts a higher term, so receivers get `source-switch` where they could get `source-restart`.
- **Open.** A gateway that restarts with an empty or old disk lacks that term.
- **Test.** `TestReturningSourceYieldsToAPartnerThatHasRestarted`, which marks that case.
