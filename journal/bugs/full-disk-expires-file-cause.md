# A selection without disk space kept no writer of a file

- **Found by:** Independent test of the changes to retention.
- **Symptom:** Another program filled the disks just after a failure of 12 MiB. The run that had written the file which it read expired.
- **Cause:** The run could not be decoded, and its coarse summary had only the files that it had written.
- **Fix:** A coarse summary also has the names of the files that were read. The fallback keeps the last writers of such names, on any host.
- **Test:** `TestSelectionThatCannotDecodeALargeFailureKeepsTheWriterOfItsFile`.
