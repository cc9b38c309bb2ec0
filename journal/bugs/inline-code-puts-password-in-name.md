# A password in inline code became part of a run name

**Found by** an independent test of the operator's tools.

**Symptom.** `bash -ec "PGPASSWORD=X psql"` was named after all of that text, which no command masks.

**Cause.** Code after bundled options was treated as a path.

**Fix.** The code is masked before the name is derived. A first attempt kept only the command word, and so renamed scripts that a policy excludes.

**Cost.** Only names that held a secret change.

**Test.** `TestNameOfInlineCodeHasNoSecret`.
