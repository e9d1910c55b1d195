# Three edits in the dashboard did not do what their forms showed

A tester of the operator's tools found the first in a browser, and suspected the others.

| Symptom | Cause | Fix |
| --- | --- | --- |
| "Change the drain" drained a relay that had been undrained meanwhile | The `PUT` also creates a drain | It has `if_exists`, which the leader checks |
| Edit refused a selector that matched a current receiver | The form removed each receiver that it did not name, and the selector added it | A selected site is not removed |
| Editing one label trimmed the whitespace of the others | The form compared trimmed text with the stored labels | Unedited keys and values keep their whitespace |

**Wrong guess.** A newline in a label would break the form, but labels cannot hold control characters.

**Test.** `TestEdits` in `test/dashboard`.
