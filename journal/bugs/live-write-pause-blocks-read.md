# Open: a pause of writes blocks a read in a live replay

- **Found by:** an independent test of the clients.
- **Symptom:** `DBSIZE` during `CLIENT PAUSE 30000 WRITE` diverges with "no complete reply" if a key has a time to live.
- **Cause:** the script that deletes expired keys precedes the read, and the pause blocks it.
- **Not attempted:** the pause could be sent with a timeout of 0, like one of all commands. But the scratch server would then no longer hold a write back behind the reads that overlap it, and [their inferred order can be wrong](live-overlapping-count-diverges.md).
- **Test:** `TestReadDuringAPauseOfWrites` in `internal/replay/live` is expected to fail.
