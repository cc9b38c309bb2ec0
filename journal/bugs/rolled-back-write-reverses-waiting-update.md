# A rolled-back write followed the update that waited for its lock

- **Found by:** an independent test of the [fix for MyISAM tables](savepoint-rollback-hides-myisam-write.md).
- **How it showed:** an edge led from an `UPDATE` to a `ROLLBACK TO` that was answered before it, and `history` reversed them.
- **Cause:** the write that may have survived counted as one without a reply, which can take effect at any later time.
- **Fix:** if a read needs the write, it keeps the interval of its request. If another write explains the read, it has no effect.
- **Cost:** indexes are rebuilt. A MyISAM write has no edges if a later write without a key may have stored the value that is read.
- **Test:** `TestWriteWithoutAKeyExplainsAReadAfterAPossibleRollback` in `analysis/causal`.
