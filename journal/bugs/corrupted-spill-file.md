# A corrupted spill file gave a recording that diverged

- **Found by:** Changing four bytes of each spill file during a download of 300 MiB.
- **Cause:** Spill files had no checksum, unlike the other files of the spool.
- **Fix:** The headers on tmpfs have a CRC-32C of each chunk. A mismatch is a `data_loss` gap.
- **Tests:** `TestCorruptedSpillFileIsGap`.
