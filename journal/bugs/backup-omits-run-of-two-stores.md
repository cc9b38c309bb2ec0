# A backup took all of one store's removals, and no others

- **Found by:** Independent test of the operator's tools.
- **Symptom:** A verified backup lacked a pinned run that two stores served. Another, of a store that was cut off, had a run that was removed before it.
- **Cause:** Only the copied store supplied tombstones.
- **Fix:** Signed ones come from both sources. An unsigned removal is omitted if both peers still have the object.
- **Test:** `TestBackupIgnoresARemovalThatBothPeersRefuse`, `TestBackupHasARemovalThatItsIsolatedStoreLacks`.
- **Cost:** None.
