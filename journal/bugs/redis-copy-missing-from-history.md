# The history of a key omitted the Redis `COPY` that wrote it

**Found by** a review of `history`.

**Symptom.** After `COPY src dst`, `history --key dst` showed a value that no request had written.

**Cause.** The decoder had no entry for `COPY`, so the request had unknown effects and no key.

**Fix.** `COPY` reads its source and writes its destination, in the database that `DB` names. `MOVE` and `SORT` remain undecoded.

**Test.** `TestOperationsOfConversations` in `internal/analysis/protocol/redis`.
