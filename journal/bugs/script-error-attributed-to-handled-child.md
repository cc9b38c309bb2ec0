# Open: `script-error-attributed-to-handled-child`

**Found by** an independent test of `why`.

**Symptom.** `why` attributes an error of a shell, such as an unbound variable, to an earlier child whose failure it handled.

**Cause.** `ListCandidates` names the last failed child, and not the writer of the message.

**Fix.** None yet. Naming the process whose output has the message passed the reproducer, but has not run against the other tests.

**Test.** `TestKnownIssues/script-error-attributed-to-handled-child` in `test/reproducers` is expected to fail.
