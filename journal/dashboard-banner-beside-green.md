# The dashboard showed old data in green for one tick

- **Found by** one failure of `TestPageShowsFaults`. The banner gave the age of the data while the badges were still green.
- **Cause.** Each tick read the clock once for the colours and again for the banner. Data that expired between the two had only the banner for 100 ms.
- **Fix.** A poller decides once for each tick whether its document is old, and every part of the page uses that result.
- **Test.** `TestPageShowsFaults/ExpiryWithinATick` advances the page's clock between the two readings. It fails without the fix.
