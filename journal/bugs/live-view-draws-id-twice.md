# Open: a view that calls `nextval` draws twice in a live replay

- **Found by:** an independent test of the clients.
- **Symptom:** if a later query of a `REPEATABLE READ` transaction reads the view, the sequence advances too far. The replay diverges, or says `reproduced` if no reply shows an ID.
- **Cause:** `checkSnapshot` executes the query in advance, and no rollback restores a sequence.
- **Attempt:** the [fix for variables](live-snapshot-query-runs-twice.md) reads the statement's text, which does not show the function.
- **Lead:** leave out the check if no request of another connection overlaps the snapshot, or restore the sequences after it.
- **Test:** `TestViewDrawsItsIDOnceInASnapshot` in `internal/replay/live` is expected to fail.
