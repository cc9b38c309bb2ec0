# `why` blamed faults that the script had never seen, or had got over

An independent test of the last fixes found that the pause in `(echo line; sleep 1) | socat` was the `consistent` timeout behind an unrelated failure. A review of the sentences of `why` found the same for
a one-way line through `nc -w 1`, for an HTTP 500 that `curl -s >/dev/null` discarded, and for a timeout or a refused lock whose retry had succeeded.

**Cause.** The last fault was linked to the failure whether or not it could reach the script, and the word "timeout" in the message confirmed any earlier timeout.

**Fix.** A child that exits with 0 and has no pipe, terminal or file to write to passes nothing on. Its fault is `unconfirmed` unless a replay confirms it, and so is one whose last retry succeeded.
A later polling loop takes the word "timeout" for itself.

**Not fixed.** If the child's output is captured, as for an Ansible task with `ignore_errors`, only an experiment shows whether the script used it. Requiring a later child to read the output would lose
`code=$(curl ...); log; [ "$code" = 200 ]`, which has the same data flow. The cause stays `consistent`, and says that the script may have ignored the error.
`TestIgnoredErrorOfAQueryIsOnlyALead` is expected to fail. It and the subtest for a consumed error now have the pipe that their real scripts have.

**Tests.** `TestEndOfAPipelineIsNoTimeout`, `TestErrorThatTheScriptCannotHaveSeenIsOnlyALead`, `TestStatementsOnRetriesAndPolls`.
