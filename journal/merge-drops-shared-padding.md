# A merge dropped padding that both inputs had received

- **Found by** a tester of the connectors, with 200 ms of null packets and a skew of 100 ms.
- **Cause.** An input without a programme is ignored while the other has one. The leading input was ignored while the lagging one still had its programme, and the lagging one once the leading one had it again.
- **Fix.** An ignored packet is accepted when the other input's identical copy would be ignored too.
- **Rejected.** Filling any hole with ignored padding. A failed encoder's padding would then hide a lost packet of the programme.
- **Test.** `TestMergeDeliversPaddingThatBothInputsReceived`.
