# `why` ruled out two errors because each alone failed the script

A developer's new failures showed it: two of four devices rejected a change, and `why` said that the errors "did not matter in replays".

**Cause.** Each trial replaced one error. A success also made the script verify the change, and it failed on the made-up reply to that request.

**Fix.** A refuted error is tried again without the errors like it, and stays refuted only if that changes nothing or it is not needed. A trial that sends the same peer a new request refutes nothing.
A half-applied change is listed even if a later error, such as that of its rollback, is the cause.

**Tests.** The scenario `two_changes_are_rejected`, `TestMadeUpReplyRefutesNoError` and `TestEachPeerOfAChangeHasEvidence`.
