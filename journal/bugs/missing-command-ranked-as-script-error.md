# `why` called a command that was installed too late an error in the script

**Found by** an independent test of `why`.

**Symptom.** If a script runs a tool before another installs it, `why` reports `script_error`, although a replay in another order passes.

**Cause.** `ScriptError` ranked above a trial that avoided the failure.

**Fix.** There is no `script_error` if the message names a file that another actor created later, and the script gets past the failure in a trial with that file. The cause is the `early_read`.

**Cost.** Without experiments the kind is still `script_error`.

**Test.** `TestFixedIssues/missing-command-ranked-as-script-error` in `test/reproducers`.
