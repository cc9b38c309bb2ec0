# `why` blamed an error that the script ignored

An independent test of the on-call commands found it. A failed notification after the real failure was the confirmed cause. The scenario `handled_errors` had been weakened to accept a like answer.

**Cause.** The last quoted error and the last failed child always won, and a trial that changed nothing left an error `consistent`.

**Fix.** An exit code above 1 selects the child. An error is ruled out if the script fails with the same status once it is gone, or passes in a trial that still has it. An error that no trial links to the failure is `unconfirmed`.

**Tests.** `TestExitCodeSelectsTheFailedChild`, and the scenarios `ignored_notification`, `parsed_error_reply` and `handled_errors`, which is strict again.
