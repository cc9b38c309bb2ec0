# `why` reported only the killed `sleep` of a poll that `timeout` had ended

An independent test of an earlier fix found it, with `timeout 8` around `while curl -sf URL >/dev/null; do sleep 2.2; done`.

**Cause.** That fix stopped taking slow checks with discarded replies for a wait, although a signal had ended the loop. Besides, the answer depended on the instant of the signal:
one between two calls was a `killed` cause, and one just after a send made that attempt a timeout of a few milliseconds.

**Fix.** One condition decides all of these: the poll is the script's last input, and no further attempt was overdue when the signal came. An attempt that had hung for more than an eighth of the loop's time remains the cause.

**Test.** `TestSignalThatEndsAPollIsATimeout` and `TestUnrecordedSignalThatEndsAPollIsAKill`.
