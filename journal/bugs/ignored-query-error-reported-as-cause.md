# `why` blamed an error reply that a script captured and ignored

**Symptom.** The error of an Ansible task with `ignore_errors` was a `consistent` cause.

**Cause.** `body=$(curl URL); sleep 1; [ "$body" = "$expected" ] || exit 1` and the same script with an unrelated test make the same calls.
A trial decides only if a made-up success satisfies the script. Telling the two apart would take tracking the bytes through the interpreter.

**Fix.** An error that the script went on after, and that neither its message nor a replay links to the failure, is `unconfirmed`. That also demotes the true cause in the first script, which is still the one shown.

**Tests.** `TestIgnoredErrorOfAQueryIsOnlyALead`, and the scenario `captured_error_is_ignored` of `test/why`.
