# `why` blamed a failed `execve` of a successful search along `PATH`

**Found by** an independent test of `why`.

**Symptom.** `why` can blame a failed `execve` of a successful search along `PATH`.

**Cause.** A message that names the program overrode the exception for a search in `explainFailedCall`.

**Fix.** A successful `execve` removes the earlier attempts at a program of that name from the errors of its process.

**Cost.** None is known.

**Test.** `TestFixedIssues/path-search-blamed` in `test/reproducers`.
