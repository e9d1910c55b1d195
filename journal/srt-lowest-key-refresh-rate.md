# `kmrefreshrate=1` was admitted and could not be opened

A tester of the operator's tools saw it. The library needs three packets to retire one key and announce the next, so a lower value now means 3.
Refusing it would have made stored URLs invalid. Test: `TestLowestKeyRefreshRateCanBeOpened`.
