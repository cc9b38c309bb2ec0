# `dump --errors` omitted a failed write to a file that is named like code

**Found by** an independent test of the operator's tools.

**Symptom.** A failed `open("missing/backup.enc", "w")` was not listed.

**Cause.** Without a descriptor, only the path decided whether an open loads code.

**Fix.** An open for writing never does, except in `__pycache__`.

**Cost.** None was measured.

**Test.** `TestErrorsIncludeRefusedLocksAndFailedWritesOfCode`.
