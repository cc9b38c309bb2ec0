# A password in inline code became part of a run name

**Found by** an independent test of the operator's tools.

**Symptom.** `bash -ec "PGPASSWORD=X psql"` was named after all of that text, which no command masks.

**Cause.** Code after bundled options was treated as a path.

**Fix.** Only the script or the command that the code names is used.

**Cost.** Some such scripts have a shorter name, which a policy must match.

**Test.** `TestNameOfInlineCodeHasNoArgumentOrVariable`.
