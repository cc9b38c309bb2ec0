# `--live` did not compare the counts in an etcd transaction

- **Found by:** an independent test of the connectors. The replay said `reproduced`.
- **Cause:** `count` and `deleted` were read only from a top-level response.
- **Fix:** they are read at every depth.
- **Test:** `TestCountsInAnEtcdTransactionAreCompared`.
