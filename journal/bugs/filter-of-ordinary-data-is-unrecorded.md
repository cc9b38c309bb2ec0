# A filter of ordinary data was left unrecorded

- **Found by:** an independent test of commit cb880048.
- **Symptom:** in `{ md5sum rotate_keys.sh; cat data; } | FILTER | cat` with 4 MiB of data, `FILTER` was unrecorded in 3 to 20 of 20 runs.
- **Cause:** each read of a marked pipe compared a 16-bit hash at each line of its first 512 bytes, or tested a 32-bit Bloom filter.
- **Fix:** both were undone. No release has them. The hash is compared only at the start of a read, where other data matches once in 65,536 reads.
- **Cost:** a filter that gets an excluded script after added lines [is recorded again](reader-of-excluded-pipe-misjudged.md).
- **Test:** `TestFixedIssues/filter-of-ordinary-data-is-unrecorded`.

**Closed** by [one safe direction](../safe-masking.md): this is now the documented safe direction, and the test is deleted.
