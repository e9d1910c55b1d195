# A removed link had no report

Found by reading the code: `link report` answered `not-found` for a link that had left the topology, although its records remained.

**Cause.** Only the current topology told a link's ends and risk groups.

**Fix.** The history's lists of links have those too, and a report falls back to the last one with that id.

**Test.** `TestRemovedLinkIsFoundInTheHistory`.

**Limit.** A link that an earlier release removed is in no list.
