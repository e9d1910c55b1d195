# A stream was shown as hitless beside a shared plan

A random checker of requests reported an overbooked link. The stream in question showed `protection: hitless` and the plan of a bypass.

**Cause.** The planner may choose a hitless plan by itself. `protection` came from the base plan and `plan` from the bypass, so a reader counted
the bypass's backup tree as live. The record does not say whether that bypass was hitless; `Apply` would have rejected it if so.

**Fix.** Protection that the planner chose is shown only if both plans have it.

**Test.** `TestProtectionDescribesTheShownPlan`.
