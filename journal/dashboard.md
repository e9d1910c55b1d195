# The dashboard

Problem: show 60 relays, 140 sites, 460 links and 400 streams legibly, from a binary that
`go install` builds without npm, on a network without internet access.

- **No bundler.** A bundle would have to be committed and could drift from its source. The page is
  plain modules with JSDoc types, checked by `tsc --strict` and eslint. The one third-party file,
  Cytoscape, is compared with the pinned npm package in CI.
- **Polling the public API once a second,** with `summary=true` to leave out plans. The page has no
  server code or permissions of its own, and a change of leader needs no handling.
- **Sites sit on a ring around their nearest relay.** At their true coordinates they would cover it.
  Access links are hidden unless they matter, because they are 280 of the 460.
- **Without coordinates,** positions come from the delays to four peripheral relays. That is the same
  on every visit, and on Palomar's network the coasts and regions stayed together. A force-directed
  layout was not tried.

Screenshots of Palomar with 400 streams and simulated nodes, inspected by the model that wrote the page:

| What read badly | Change |
| --- | --- |
| Straight links ran under unrelated relays, so `dfw:atl` appeared to pass through `bhm` | Each link takes the smallest bend that clears other relays |
| A backbone at 60 to 70% was all bright yellow-green, and the fullest links did not stand out | The scale stays dark up to 60% |
| The what-if listed `s1 s10 s100` | Numeric order |

Not done: the page has not been looked at with 300 relays, and its render time has not been measured.
