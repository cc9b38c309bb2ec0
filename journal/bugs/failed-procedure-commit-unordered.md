# A procedure that committed and then failed had no edges

**Found by** an independent test with real programs.

**Symptom.** A script that read the committed batch was not ordered after the `CALL`.

**Cause.** A failed PostgreSQL statement had only reads.

**Fix.** Outside a transaction, a failed procedure or definition is ordered as a possible write of everything. Its outcome stays `failed`.

**Test.** `misleading_test.go` in `internal/analysis/causal`.
