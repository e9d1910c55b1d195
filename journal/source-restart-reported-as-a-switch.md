# The outage of the only live source gateway was reported as a switch without loss

- **Found by** a tester of the fix that lets a restarted source gateway take a higher term. With its partner dead, 202 lost messages became `source-switch` with `lost_count` 0.
- **Cause.** Receivers take a higher term for a switch, and estimate no loss for one.
- **Fix.** The report treats such a pause as the gateway's outage if that ended within it, no source recorded a switch, and no other input had messages. A native receiver still gets the event `source-switch`.
- **Test.** `TestRestartOfTheOnlyLiveSourceGatewayIsNoSwitch`.
