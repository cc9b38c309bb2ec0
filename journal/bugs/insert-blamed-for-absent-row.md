# `why` blamed an insert for the absence of another row

**Found by** an independent check of `why`.

**Symptom.** Row 2 never existed, and another script inserted row 1 without a column list. `why` named that script, and said that the reply "that the other order would have given" ended the failure.

**Cause.** The footprint of such an insert is its whole table. It belongs to the `COMMIT`, which did not count as an insert, so the trial that undid it invented a row.

**Fix.** A write whose statements are all plain inserts is no source of an absent row. If a write is not known to have changed what was read, the evidence says "another value in that reply".
A `DELETE` by another column may have removed the row, so `why` still says that it "may have changed" the reply.

**Test.** The scenario `other_row_is_inserted` of `test/why`.
