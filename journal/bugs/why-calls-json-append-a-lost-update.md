# `why` called an append to a JSON array a lost update

**Found by** an independent test of the fixes.

**Symptom.** Two calls of `jsonb_set(v, '{999999}', x)` were a lost update, although both elements were stored.

**Cause.** Since `628fe7a0`, equal paths meant an overwrite. An index past the end appends.

**Fix.** A JSON path that ends with an index proves no overwrite.

**Cost.** A real overwrite of such an element, or of a numeric key in PostgreSQL, is `check_then_act`, since the statement does not show the length of the array.

**Test.** `TestExpressionThatDiscardsTheStoredValueLosesAWrite`.
