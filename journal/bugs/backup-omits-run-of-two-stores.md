# A backup took all of one store's removals, and no others

- **Found by:** Independent test of the operator's tools.
- **Symptom:** A verified backup lacked a pinned run that two stores served. Another, of a store that was cut off, had a run that was removed before it.
- **Cause:** Only the copied store supplied tombstones.
- **Fix:** Signed ones come from both sources. A removal is omitted if both other stores still have the object, except that the backup waits for the copied store's signed ones to spread. A first attempt took every signed one, also one that the peers refused for a pin.
- **Test:** `TestBackupIgnoresARemovalThatBothPeersRefuse`, `TestBackupHasARemovalThatItsIsolatedStoreLacks`.
- **Cost:** None.
