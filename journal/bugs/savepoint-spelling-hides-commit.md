# A savepoint with an accent hid a committed write

- **Found by:** an independent test of a fix. No release has it.
- **Symptom:** after `SAVEPOINT étape; ROLLBACK TO etape`, an earlier write of the transaction lost its edge.
- **Cause:** an unknown name counted as a savepoint from before the transaction, but MySQL ignores accents.
- **Fix:** with such a name the writes are uncertain.
- **Test:** a case in `internal/analysis/protocol/sql/transaction_test.go`.
