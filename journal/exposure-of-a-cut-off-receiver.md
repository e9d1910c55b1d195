# A listing had two paths through one relay, and no exposure

The outside checker of requests reported this in 2 of 30 seeds. **The checker is wrong.**

A saved record shows a stream with `allow_exposed` whose two paths crossed `r2`. It listed `r2` until that relay was killed. It then listed nothing, and had the warning
`failures have cut off s0`. `exposed_failures` holds the further failures that would cut off a receiver, so it omits a receiver that is cut off already.
The checker must exempt the receivers in that warning.

**Wrong guess.** The change that lists no exposure for a dead source. No source was down.
