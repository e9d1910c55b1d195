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

## A page for an operations room

Problem: the page stayed green through real outages. It showed the input's state as the stream's, counted a receiver
without a report as off air, and noticed a silent manager only when a request timed out after 35 s.

- **The manager now assesses, searches and pages the streams,** which reverses the second decision above. The summary list
  names every receiver, so its size grows with streams times receivers, and it still lacks the outputs' errors. The overview has
  at most 100 rows and 200 alarms. All open pages share one assessment for 500 ms. Sending the full list was not built.
- **Staleness comes from the page's clock, not from a failed request.** The first rule was "2.5 s since the request was sent". On
  an overloaded two-core machine, with answers of up to 760 ms, it showed a live manager as silent for 0.4 s of 10. The rule is now
  2.5 s since the last answer, or 5 s since its request.
- **A receiver's `path` cannot show a failover,** because a detour upstream leaves it `primary`. The mark follows the base plan instead.
- **A closed UDP port was invisible to the gateway too.** The guess was that only the page hid it, and the browser test disproved that.
  The output's socket was unconnected, so that an ICMP error could not fail a send. It now uses the links' error queue, with which a send is repeated.
- **Another manager is another origin.** Reading from it in the same tab would need CORS and a wider content security policy, and a
  token in a link would stay in the history. The page opens a tab and passes the token with `postMessage`, to that origin only.
- **Each change has its own dialog element.** A late answer then has no way to reach the next form.
- **morphdom** replaced the comparison of whole rows, which dropped the keyboard focus whenever a counter changed.

Screenshots showed three faults that the tests had passed: the map lagged the header by up to 2 s after a failure, a stream was
green beside its critical `input-replaced` alarm, and the alarms still looked complete just after the quorum was lost.
A scale without green turned Palomar's whole backbone yellow again, so it now stays blue up to 85%.

Not done: `BenchmarkGrowth` needs a large machine. On two busy cores it failed while creating the streams, before it opened the page.

## The faults that an operator found in 79b422b

- **Times within messages** are converted by the page, which replaces each RFC 3339 time that is a word of its own. Sending the browser's
  zone to the manager would not reach the events, whose text is stored.
- **A refusal shows only the problem's `detail`,** one clause on each line. The page had added the same remedies from the structured fields.
- **The inputs' badges come from the manager.** The page had its own rule, by which a dead standby was critical and a missed start was neutral.
- **Which manager to offer.** Hiding those that the serving manager cannot reach is wrong when it is the one that is cut off, which is when the
  buttons matter most. So the browser asks each one for its icon. That needs `img-src https:`; a `fetch` would have needed the wider `connect-src`.
- **`step="any"`** gives a time field seconds only if its value has some. An edit thus keeps them, and a new time needs none.

A screenshot showed a fault that the tests had passed: the links of an unreachable gateway had been down "since" the cluster's start.
When a node loses its last link, the event log has only the node's event, which now dates those alarms too.

## No data at growth size

With 871,000 receivers, no overview arrived within the page's timeout of 10 s. The guess was the map's layout; a profile of the manager
showed the decoding of the nodes' reports, which is lazy. Every stream visits its sites in the same order, so all 16 workers waited
for the same report, and the decoding was serial. The lists of links and nodes, which need one rate from each report, decoded all receivers too.

Now only the receivers' statuses are lazy, and they are decoded in parallel before the streams are judged. The two changes were measured
together, in one run: the page loads in 4.0 s, and an overview takes up to 3.9 s, which still marks the data as old for a quarter to a half of the time.
The cost remains proportional to the receivers. The next step would be a report that lists only the receivers with a fault.
