# A replacing output dropped messages until it had opened

- **Found by** a tester of the connectors. A URL with a host name lost up to 2 messages when it replaced another.
- **Cause.** Only an output that continued another gateway, process or stream kept its messages until it could send.
- **Fix.** So does one that replaces another URL, which also covers an SRT handshake, and any output while its name is being resolved.
- **Test.** `TestReplacingOutputKeepsItsMessagesUntilItOpens`.
