# A delayed `MGET` was guessed to precede the `DEL` whose result it saw

**Found by** an independent test of the order, as a regression of an unreleased fix.

**Symptom.** The edge was reversed if no request showed the value of the key.

**Cause.** The nil was ignored, since `MGET` also returns it for a key of another type.

**Fix.** If nothing shows another type, the nil orders the read after an overlapping delete, as a `guess`.

**Test.** `TestNilFromMGETSuggestsAnOverlappingDelete` in `internal/analysis/causal`.
