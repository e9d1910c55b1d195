# Some topology changes were acknowledged and not stored

A tester changed only `standby_feeds`, and once only the id of a site with two gateways. Both got 200 and changed nothing.

**Cause.** An empty diff means that there is nothing to commit, and the diff listed fields by hand. Adding `standby_feeds` to the list
left the site's id missing.

**Fix.** The diff compares whole entries in their stored form: a link with its defaults filled in and its ends ordered, and a gateway together with its site.

**Test.** `TestEveryDifferenceOfATopologyIsStored`.
