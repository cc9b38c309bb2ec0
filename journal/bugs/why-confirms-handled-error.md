# `why` blamed an error after which the script had gone on

A review of every sentence of `why` found that a printed error was the confirmed cause of a later `SIGKILL`. An independent test found an Ansible task with `ignore_errors` as the cause of a later assertion.

**Cause.** The last line of output counted as the message of the failure however much work followed it, and work without requests did not count.

**Fix.** After further work a quoted error is at best `consistent`, and does not explain a signal. An error in a child that exited with 0 is `unconfirmed` if the script then started another child. A passing trial still confirms each.

**Tests.** `TestErrorBeforeFurtherWorkIsNotConfirmed`, `TestErrorOfAnEarlierTaskIsOnlyALead`.
