# Open: `exited-script-said-to-sleep`

**Found by** an independent test of `why`.

**Symptom.** `why` says that a script slept after it had exited, if its background child did.

**Cause.** `followActor` uses the name of the script for a sleep.

**Fix.** None yet. Naming the child once the script has ended passed the reproducer, but has not run against the other tests.

**Test.** `TestKnownIssues/exited-script-said-to-sleep` in `test/reproducers` is expected to fail.
