# A store started with the backup of a group that its file lacked

- **Found by:** Independent test of the operator's tools.
- **Symptom:** Its peers copied the other group's objects, and removed runs returned.
- **Cause:** Only the store's own file said which groups belong to the fleet.
- **Fix:** The cached group lists count too, and a backup names all groups of its fleet.
- **Test:** `TestStoreRefusesTheBackupOfAGroupThatItsFileLacks`.
- **Cost:** None.
