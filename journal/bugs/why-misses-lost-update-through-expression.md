# `why` missed a lost update that was written through an expression

**Found by** an independent test of the fixes.

**Symptom.** A stale value that an `UPDATE` wrote through `jsonb_set(v, ...)`, `COALESCE($1, v)` or `CASE ... ELSE v END` was called `check_then_act`.

**Cause.** Since `28f4b381`, each mention of the column counted as an atomic update.

**Fix.** The decoder evaluates which branch applies, from the constants and the key of the row, and which paths of a document or array are set. A write is lost if that branch does not read the column, or if both writes set one path and the later value does not read it.

**Rejected.** Counting every such expression as an overwrite: `COALESCE(NULL, v)` and two different paths lose nothing.

**Cost.** An operation has 16 more bytes. The kind stays `check_then_act` if the branch depends on another column or a function, and for a path after a write of the whole document.

**Test.** `TestExpressionThatDiscardsTheStoredValueLosesAWrite`.
