# An SSH command with a non-zero status was shown as two requests

**Found by** an independent test of the clients and connectors.

**Symptom.** `history` listed it twice, `peers` counted two, and `why` said that the script had sent it on another connection too.

**Cause.** The exit status is reported outside the data of the channel, as a request of its own.

**Fix.** The status is marked and not counted. `why`, `races`, `history` and `diff` join it with its command.

**Cost.** Several commands that one system call sent still have separate rows for their statuses.

**Test.** `TestExitStatusIsJoinedWithItsCommand` covers the join. The case with a real server was rerun.
