# A live replay gave a row another ID and was `reproduced`

**Found by** independent tests of live replay.

**Symptom.** After a canceled `INSERT` that waited for no recorded session, or with several inserts behind one lock, rows got other IDs. PostgreSQL's reply does not show the ID, so the status was `reproduced` unless a script read it. Then, and on MariaDB, the replay diverged on an identical server.

**Cause.** No rollback returns an ID. A canceled statement was skipped, each undone trial used up an ID, and an insert that had waited drew its ID after those that overtook it.

**Fix.** The sequencer reads the sequences around such an insert. A slow insert reserves its IDs before a later one into its table, and uses them again in each execution. A canceled statement runs up to a lock or a timeout. The number of IDs that a bulk insert drew is not in the recording: two runs that are canceled after different rows send the same bytes. A later ID then sets the sequence, and without one the replay diverges.

**Failed attempts.** An independent check found that a first version kept the IDs of a canceled statement that ran to its end, gave a timed-out one more time than its session had, and ignored MariaDB's ID of several rows. A function or trigger that runs to its end is now taken to have drawn none, which only a later reply can refute.

**Cost.** Further queries for each insert that overlaps another request. A slow canceled statement takes its recorded time.

**Test.** `TestIDsAfterACanceledStatement` and `TestWaitingInsertsKeepTheirIDs` in `internal/replay/live`.
