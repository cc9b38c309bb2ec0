# Open: a canceled function shifts IDs in a live replay

**Found by** an independent check of a fix.

**No fix is possible.** A script cancels `SELECT add_rack()`, inserts a row, and never reads its ID. Two histories give this recording:

1. The function waited for the table lock of an unrecorded session, and the row has ID 1.
2. It waited for a row of that session after it had drawn an ID, and the row has ID 2.

The replay assumes the first. Assuming the second was [tried and undone](bug-live-interrupted-insert-shifts-ids.md).

**Test.** `TestCanceledFunctionKeepsItsID` in `internal/replay/live` is expected to fail.
