# Open: `missing-command-denies-other-order`

**Found by** an independent test of `why`.

**Symptom.** If a script runs a tool before another installs it, `why` reports `script_error`, and denies that another order avoids it.

**Cause.** `ScriptError` ranks above a trial that avoided the failure, and its sentence is unconditional.

**Fix.** None yet. Deleting the denial, which leaves the rank wrong, passed the reproducer, but has not run against the other tests.

**Test.** `TestKnownIssues/missing-command-denies-other-order` in `test/reproducers` is expected to fail.
