# A restore cost a receiver that had been resumed its playout buffer

A tester of the operator's tools restored a backup from before a blackout. The preview said that nothing changes, and the receiver lost 1.2 s.

The gateway took any other start mark for a suspension that it had missed. Only a later one is. Test: `TestLowerStartAfterARestoreDiscardsNothing`.
