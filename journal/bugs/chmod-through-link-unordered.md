# A new permission replayed before a `chmod` under another path

**Found by** an independent test of the clients and connectors.

**Symptom.** `access` could replay with its new result before the `chmod` that changed it through a symbolic link. So could an `EACCES` before the `chmod` of its directory, and an exec before the change of its program.

**Cause.** A `chmod` records only the path that it was given, and only a change of existence was matched across paths.

**Fix.** A lookup that turns to or from `EACCES` is guessed to follow the last change by name of each process since its previous result, unless its own path was changed. A first denial follows the last change of the status of each of its directories. An exec follows the last `chmod` and close of its path, and the last change of each name in it.

**Cost.** Guesses from unrelated changes in that interval. A first check that succeeds shows no change, and follows no `chmod` of another path.

**Test.** `TestNewPermissionFollowsAChmodOfAnotherPath`, `TestDenialFollowsTheChmodOfItsDirectory`, `TestExecFollowsTheChangeOfItsProgram`.
