# `why` omitted the write that caused a rejection

**Found by** an independent test of the fixes.

**Symptom.** `why` named only the error if another script dropped the column in a `DO` block, or caused a duplicate in a partial unique index. This was a regression.

**Cause.** Since `28f4b381`, `rateDefinition` excluded statements with unknown effects, and `rateUpdatedValues` the columns that the error does not name.

**Fix.** A block or a call counts if its text has the missing name and `drop` or `rename`. An update counts, as `unconfirmed`, if the check of the failing script has its column after `WHERE`.

**Cost.** Both can name a bystander, with "may be why". Without such a check, or for a procedure whose call lacks those words, the cause is still only the error.

**Test.** `TestIndirectWriteExplainsARejection`.
