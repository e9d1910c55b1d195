# A URL that replaced the site's only one by a change of its key crashed the gateways

- **Found by** reading the code of deferred moves.
- **Cause.** The deferred entry had no URL under the site's key, so the lease was closed, and the next step dereferenced it.
- **Fix.** The lease stays while a move is deferred.
- **Test.** `TestOutputMovesToTheSiteKeyInPlaceOfItsOnlyURL`.
