# An extension was refused after its victims had returned

Found by the random request checker, in 1 of 46 runs. An extension pre-empted three bookings, the reconciler restored them 200 ms later, and the request got 409.

**Cause.** An extension takes its capacity only in its last command. Its claim replaces each victim's holding by the final one, so restoring a victim took nothing from it.

**Fix.** A command that ends the pre-emption of a claim's victim waits for that claim.

**Test.** `TestClaimOfAnExtensionKeepsItsVictimsFromReturning`.
