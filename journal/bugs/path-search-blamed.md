# Open: `path-search-blamed`

**Found by** an independent test of `why`.

**Symptom.** `why` can blame a failed `execve` of a successful search along `PATH`.

**Cause.** A message that names the program overrides the exception for a search in `explainFailedCall`.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/path-search-blamed` in `test/reproducers` is expected to fail.
