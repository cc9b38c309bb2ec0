# `why` discounted a child from which the script expected a nonzero status

**Found by** an independent test of [an earlier fix](ignored-child-blamed-for-exception.md).

**Symptom.** A script asserted that `diff` exits with 1, and it exited with 2. `why` lowered that cause to `unconfirmed`.

**Cause.** The only trial has the status 0, which fails the assertion too.

**Fix.** The pipe for the errno is disregarded only before an error that the interpreter raises, such as `KeyError` or `NameError`.

**Cost.** Before any other exception, an ignored child stays `consistent`.

**Test.** `TestFixedIssues/expected-nonzero-status-discounted` in `test/reproducers`.

**Second find.** A further independent test showed that a `TypeError` can follow from the `None` that such a check returns. That error, `AttributeError` and `UnboundLocalError` no longer count; `nonzero-status-before-type-error-discounted` shows it. A `KeyError` or `NameError` that depends on a nonzero status is still discounted.
