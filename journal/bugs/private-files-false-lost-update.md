# Private files of two mount namespaces had a lost update

- **Found by:** Independent test of the connectors.
- **Symptom:** `races` marked a write as lost that its script read back.
- **Cause:** A file was identified by its host and path.
- **Fix:** If a path is written on several devices, operations on different devices do not conflict in `races`, `history` and `why`. The edges, which follow the times, remain.
- **Test:** `TestFilesOfTwoDevicesHaveNoLostUpdate`.
- **Cost:** None.
