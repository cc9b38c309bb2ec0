# A failure group had a rate and too few starts

**Symptom.** `failures --json` gave 5 starts and a rate of 50% for 4 failures among 8 starts.

**Cause.** It counted all starts with one query and the retained ones with a second, and kept only the omissions of the second. The index had caught up between them.

**Fix.** One query has both intervals, so both counts come from one snapshot.
