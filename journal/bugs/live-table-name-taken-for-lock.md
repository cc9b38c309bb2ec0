# A table named `clocks` gave a false `reproduced`

**Symptom.** After a canceled `DO` block that had inserted two rows, the next row had the ID 1 in the scratch database and 3 in the real one.

**Cause.** A statement whose text contained `lock` was not run to draw its IDs, since it might keep an advisory lock.

**Fix.** The SQL parser states `TrialConstraints`, and the replay searches no statement text. Only the body of a block, which is not parsed, is still searched for the names of functions.

**Test.** `TestNameOfATableDoesNotKeepACanceledBlockFromDrawingIDs` and `TestTrialConstraintsComeFromTheGrammar`.
