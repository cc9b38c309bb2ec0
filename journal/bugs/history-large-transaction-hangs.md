# `history` took quadratic time in the size of a transaction

An independent test of the connectors found it. It gave no answer in 60 s for 45,000 inserts in three transactions.

**Cause.** Each operation of a commit scanned all the others.

**Fix.** A large request indexes its operations by key. That history now takes 4 s.

**Tests.** `TestLargeRequestIsIndexedByKey`.
