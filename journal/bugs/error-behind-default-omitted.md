# `why` omitted or ruled out an error that the script had replaced by a default

**Found by** an independent check of `why`.

**Symptom.** A query for a limit got HTTP 500, the script used 0, and a correct usage failed the comparison. `why` named the usage. The error was missing, or "Ruled out".

**Cause.** A mutation of the usage made the script pass despite the error.

**Fix.** An arbitrary value refutes no error of a query. Beside an `unexpected_value`, each such error is "Also seen". The value and the error are both `unconfirmed`, since no replay can give the reply that the query should have had.

**Tests.** The scenarios `default_replaces_earlier_error` and `default_replaces_later_error` of `test/why`.
