# An input that followed an MPEG-TS one stayed `lost`

- **Found by** a tester of the connectors. No failover used the healthy input.
- **Cause.** Only 1 s without any message allowed another format, so every message counted as damaged MPEG-TS.
- **Fix.** A change of the input allows one too. At first a new sender did as well, but a tester showed that a damaged encoder then became `good` by restarting.
- **Test.** `TestReplacedInputMayHaveAnotherFormat`.
