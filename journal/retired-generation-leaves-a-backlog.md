# A generation was retired while its successor lagged

**Found by** the simulation: wide schedule 8191 had a gap of 370 ms. A change of timing had hidden it for a while.

**Cause.** A stream's rate fell to a thirteenth while the new generation's relay was slow, and ten packets behind the old path. That is too little for
the comparison of the parents. After the old generation had ended, the relay sent those duplicates at the new rate.

**Fix.** A node that removes a route sends its position to each parent that is behind it.

**Test.** Seed 8191 in `TestWideSeedsThatFoundDefects`.
