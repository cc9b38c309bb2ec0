# `history` and `peers` called a successful connect failed

**Found by** an independent test of the fixes.

**Symptom.** A connect that was repeated until `EISCONN`, or whose idle connection was reset later, was listed as failed.

**Cause.** Each error of `connect` or `SO_ERROR` before the first transfer counted for the connect.

**Fix.** A result of 0, `EISCONN`, and `ECONNRESET` or `EPIPE` in `SO_ERROR` show that it succeeded. `diff` uses the same rule.

**Cost.** `ETIMEDOUT` in `SO_ERROR` still counts for a non-blocking connect without any transfer, even if a keepalive caused it.

**Test.** `TestHistoryOmitsConnectsThatSucceeded`.
