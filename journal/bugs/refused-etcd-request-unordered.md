# An etcd request that another script's request refused had no edge

- **Found by:** an independent test of scripts.
- **How it showed:** "lease not found", "has been compacted" and "key not found" could replay before their cause.
- **Cause:** a failed call had no operation, and neither had a compaction.
- **Fix:** it reads its keys and its lease. A compaction writes `server:compaction`, which a read of an earlier revision reads.
- **Test:** `TestRefusedEtcdRequestFollowsItsCause` in `analysis/causal`.
