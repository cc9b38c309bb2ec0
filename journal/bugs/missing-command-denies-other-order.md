# `missing-command-denies-other-order`

**Found by** an independent test of `why`.

**Symptom.** If a script runs a tool before another installs it, `why` reports `script_error`, and denies that another order avoids it.

**Cause.** `ScriptError` ranks above a trial that avoided the failure, and its sentence is unconditional.

**Fix.** The sentence no longer denies another order. The [rank](missing-command-ranked-as-script-error.md) has its own fix.

**Test.** `TestFixedIssues/missing-command-denies-other-order` in `test/reproducers`.
