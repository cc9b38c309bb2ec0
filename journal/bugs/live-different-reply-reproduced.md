# Three kinds of reply were not compared

**Found by** an independent test with real programs.

**Symptom.** Another large object, another MariaDB result before an error, and another `XPENDING` count were `reproduced`.

**Cause.** The comparison dropped the responses to function calls, every result before an error, and the content of `XPENDING`.

**Fix.** It drops only the rows of the failed result, and the idle times.

**Test.** `comparison_test.go` in `internal/replay/live`.
