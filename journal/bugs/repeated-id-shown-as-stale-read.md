# Rows that share an ID looked like a stale replica

**Found by** a review of the documented limits.

**Symptom.** After two inserts with one `id`, a read of the first row got a `stale_read` edge, and every edge into a read of that server became a guess.

**Cause.** A column named `id` was always taken to be unique.

**Fix.** The values of a key are ignored if a row is inserted under it while another exists, and nothing may have deleted that.

**Test.** `misleading_test.go` in `internal/analysis/causal`.
