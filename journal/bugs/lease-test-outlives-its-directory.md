# A test of leases removed a directory that its table still wrote to

- **Found by:** CI, in one of four runs.
- **Symptom:** `TestLeaseThatAnotherCertificateContinuesHasNoWindow` failed in its cleanup with "directory not empty".
- **Cause:** The test did not wait for `Table.Run`, which saves a changed table in the background.
- **Fix:** The cleanup waits for it first.
- **Cost:** None.
- **Test:** The test itself.
