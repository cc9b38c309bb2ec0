# Open: `why` can blame an error reply that a script captured and ignored

An independent test found it with an Ansible task that had `ignore_errors`.

**Cause.** `body=$(curl URL); sleep 1; [ "$body" = "$expected" ] || exit 1` and the same script with an unrelated test make the same calls.
A trial decides only if a made-up success satisfies the script. If it does not, both fail as recorded.

**Attempt.** Any later child made such an error `unconfirmed`. That passes the test below, but demotes the true cause in the first script, and two existing tests of that case failed. It was undone.
The cause stays `consistent`, with the sentence that the script "may have ignored it". Telling the two apart would take tracking the bytes through the interpreter.

**Partial fix.** The error also outranked an input whose mutation made the script exit with 0 despite the error. That input is now the cause, and the error is "Also seen".
It is not ruled out, since the input may be a fallback. The scenario `captured_error_is_ignored` of `test/why` tests this.

**Test.** `TestIgnoredErrorOfAQueryIsOnlyALead`, in which no experiment runs, is expected to fail. It has the events of "captured output" in `TestErrorThatTheScriptCannotHaveSeenIsOnlyALead`, which expects the opposite.
