# A canceled function shifted IDs in a live replay that was `reproduced`

**Found by** an independent check of a fix.

**Symptom.** A script cancels `SELECT add_rack()`, inserts a row, and never reads its ID. The scratch row got ID 1 where the real one had 2, with status 0.

**Cause.** Two histories give this recording, so no replay can know the ID:

1. The function waited for the table lock of an unrecorded session, and the row has ID 1.
2. It waited for a row of that session after it had drawn an ID, and the row has ID 2.

The replay assumed the first. Assuming the second was [tried and undone](live-interrupted-insert-shifts-ids.md).
A sequence was marked as uncertain only if the canceled statement itself named its table.

**Fix.** The query of the sequences also returns their tables, so one that a canceled function or trigger draws from is uncertain too. A later reply that shows an ID settles it.
If a later statement, function or trigger draws from it and no reply does, the replay ends with a divergence that says so.

**Failed attempt.** At first a function confirmed an ID by returning that number. An independent check returned a row count of 1, and showed that `SELECT max(id)` confirmed nothing.
If one canceled statement leaves one table open, the pass is now repeated with the opposite guess. A reply that then differs confirms the IDs.
A second check showed that refuting "none of ten IDs" does not confirm "all ten", so this applies only to a statement that draws one ID.

**Still open.** After several canceled statements, a change of the schema or through a view, a reply that is the ID confirms nothing, and the replay diverges. `TestFunctionConfirmsItsIDAfterTwoCancellations` is expected to fail.

**Cost.** Two further passes in that case. A canceled `UPDATE` whose trigger draws an ID diverges like a function, if it waited for an unrecorded session and no reply shows the later IDs. The first history is now a divergence too, unless a reply shows an ID. While a sequence is uncertain, each write takes one more query.
A sequence that no column uses is not followed.

**Test.** `TestIDsAfterACanceledStatement` in `internal/replay/live`. Its case "function at a table lock" had expected `reproduced` for the very recording of this bug, and now reads the ID.
