# Open: `chmod-through-link-unordered`

**Found by** an independent test of the clients and connectors.

**Symptom.** `access` can replay with its new result before the `chmod` that changed it through a symbolic link.

**Cause.** Not traced. The two calls name different paths.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/chmod-through-link-unordered` in `test/reproducers` is expected to fail.
