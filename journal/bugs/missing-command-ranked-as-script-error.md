# Open: `missing-command-ranked-as-script-error`

**Found by** an independent test of `why`.

**Symptom.** If a script runs a tool before another installs it, `why` reports `script_error`, although a replay in another order passes.

**Cause.** `ScriptError` ranks above a trial that avoided the failure.

**Fix.** None was attempted.

**Test.** `TestKnownIssues/missing-command-ranked-as-script-error` in `test/reproducers` is expected to fail.
