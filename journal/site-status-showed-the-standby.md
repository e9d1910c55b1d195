# A site's status had the counts of its standby

- **Found** without a script, so the cause is from reading the code.
- **Cause.** The site's entry in `receiver_status` was that of the first gateway if both had the same verdict: after the stream had stopped, or if each also had an output of its own.
  That could be the standby, which drops nothing at the site's outputs.
- **Fix.** Among equal verdicts, the entry is that of the gateway which sends the site's outputs.
- **Test.** `TestSiteStatusIsThatOfTheHolderAmongEqualVerdicts`.
