# A repeated take put the displaced stream on air

- **Found by** a tester of changes on air. A suspended taker was extended over a later take, and the stream that it had displaced played for 1.5 s.
- **Cause.** A new rank cleared the flag that the take had cut. A change of the URL's options did the same, because it makes a new binding.
- **Fix.** A binding has the rank that is in effect, in place of that flag. A higher rank and a replacing URL keep it.
- **Test.** `TestSuspendedTakerKeepsTheOutputThroughAChange`.
