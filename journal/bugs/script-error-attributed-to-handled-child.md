# `script-error-attributed-to-handled-child`

**Found by** an independent test of `why`.

**Symptom.** `why` attributes an error of a shell, such as an unbound variable, to an earlier child whose failure it handled.

**Cause.** `ListCandidates` names the last failed child, and not the writer of the message.

**Fix.** The sentence names the innermost process of the failure whose output has the message.

**Test.** `TestFixedIssues/script-error-attributed-to-handled-child` in `test/reproducers`.
