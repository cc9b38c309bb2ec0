# `why` blamed a bystander among several appends to a file

**Found by** an independent test of the fixes.

**Symptom.** The last append of another script was the `consistent` cause, although the script had failed on another line.

**Cause.** Any mutation of the file that let the script pass was credited to the last foreign write. The new test found a second cause: to undo an append before an `open` or `stat`, a trial emptied the whole file, which `confirmed` the bystander.

**Fix.** The first mutations remove one foreign append each. An append is credited only with a mutation of its own bytes. No trial undoes an append if the content is not known.

**Cost.** Up to 16 more trials for a file. If two lines each fail the script, the cause is only `unexpected_value`.

**Test.** `TestOnlyTheAppendOfTheDecisiveLineIsBlamed`.
