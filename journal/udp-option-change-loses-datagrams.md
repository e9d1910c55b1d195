# Another option of a UDP input lost datagrams without a discontinuity

- **Found by** a tester of the connectors: 30 changes of `sources` under 20 Mbit/s lost 33 datagrams.
- **Cause.** The gateway closed the socket and bound the port again. Only an SRT input reported that interruption.
- **Fix.** A unicast socket passes to the next URL or booking if only the source filter or the buffer's size differs. Any other change of an active input on the same address is an `input-loss`.
- **Tests.** `TestAnotherOptionKeepsTheInputsSocketOrIsALoss`, `TestAdoptedOptionsApplyToTheSameSocket`.
