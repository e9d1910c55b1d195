# A pause across a handover aired the earlier booking's encoder

What this entry leaves open has since been fixed: see [one owner for each output](output-ownership.md).

- **Found by** a tester of the connectors. Two bookings had one UDP port and different `sources`, and their gateway paused for 1.5 s. The second aired 1.2 s of the first one's encoder, with no discontinuity.
- **Cause.** The gateway read the socket through the earlier filter, and gave the later booking all that had arrived after the handover.
- **Fix.** It passes those messages on only if the later filter allows their sender. A booking that gets its UDP address over 50 ms late without them, also because it needs another socket, starts with an `input-loss`.
- **Open.** The later encoder's datagrams until the end of the pause are still lost. A socket is read in batches, so they cannot stay in it.
- **Test.** `TestLateHandoverPassesOnOnlyWhatTheNextURLAllows`, which marks that loss.
