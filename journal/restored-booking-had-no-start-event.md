# A restored booking logged no start

A tester's random requests pre-empted a booking before its start. It returned after its start, without `stream-started`.

**Cause.** A restoration assumed that a pre-empted stream had started.

**Fix.** It logs the event unless the event log has it. That needs no new stored field.

**Test.** `TestRestorationLogsOnlyAStartThatThePreemptionDelayed`.

**Limit.** If over 10,000 events lie between the start and the restoration, the log cannot tell, and there is only `stream-restored`.
