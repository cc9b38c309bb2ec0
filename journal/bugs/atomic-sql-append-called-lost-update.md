# `races` called an atomic SQL update a lost update

**Found by** an independent test of the clients and connectors.

**Symptom.** `SET tags = tags || 'x'` was said to overwrite the write of another script.

**Cause.** Only `column ± amount` counted as continuing from the previous value.

**Fix.** Any expression of the same column does, also in an upsert. Inference is unchanged.

**Cost.** An expression that names the column and discards its value is reported as `check_then_act`.

**Test.** `TestRelativeUpdateLosesNoWrite`.
