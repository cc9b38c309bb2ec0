# Reads left the ring before their bytes were durable

- **Found by:** independent test of the stores.
- **Symptom:** reads of a large file became gaps if the file changed while the spool was over 70% full, or if it was deleted and the host then lost power (`power-loss-drops-spooled-file-blocks`).
- **Cause:** the spool had only the location of such a block, or an unsynced copy. A batch also kept the first of two blobs with one hash, even if that was only a location.
- **Fix:** a block with any byte from the ring is an ordinary blob, which is synced to the spool or stays in the ring. A copy is preferred to a location.
- **Test:** `TestSpooledBlockSurvivesLossOfItsFile`, `TestCopyOfBlobIsPreferredToItsLocation`. The spool has no unsynced write any longer; the power loss was checked on a loop device, outside the test suite.
- **Cost:** a fast transfer needs the spool's disk to keep up with it.
- **Failed attempt:** copying every block. A transfer that outran the link to the stores filled the spool, so its sends overflowed and the host refused new scripts. Blocks now stop at 70% and wait in the ring, and a location replaces one only to prevent an overflow (`TestTransferThatExceedsSpoolAndRingReplays`).
