# A patch of only the output template was not stored

A tester suspected this from reading, and a test confirmed it. If the template gave the receivers the outputs that they already had, the patch got 200, and
a receiver that was added later got no output.

**Cause.** An update commits only if it can describe a change, and the template is outside the specification that it compares.

**Fix.** A new template counts as a change.

**Test.** `TestPatchOfOnlyTheOutputTemplateIsStored`.
