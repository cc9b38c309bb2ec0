# `diff` showed a password that it masked in the other run

**Found by** an independent test of the operator's tools.

**Symptom.** Only one run had the value in a telling context. The same test saw the value of `PASSWORD2`.

**Cause.** Each run had its own known secrets, and a name had to end in a telling word.

**Fix.** `diff` masks those of both runs, and digits at the end of a variable name are ignored.

**Cost.** None was measured.

**Test.** `TestDiffMasksTheSecretsOfBothRuns`, `TestNumberedVariableHoldsASecret`.
