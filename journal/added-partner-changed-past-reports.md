# A new partner lowered the availability in reports of the past

- **Found by** a tester of the operator's tools: the same `stream report --to T` had `unknown_s` 0 before the site got a second gateway, and 7 afterwards.
- **Cause.** A site's whole history was judged with every gateway that it ever had. One that did not exist yet had no record, and "unknown" outranks "not due".
  Its outages from before it joined also became failovers. The same held for a gateway after its removal.
- **Fix.** In a version whose site lacks the gateway, that counts as unused, and its outages are left out.
- **Test.** `TestGatewayIsNotJudgedWhileItsSiteLacksIt`.
