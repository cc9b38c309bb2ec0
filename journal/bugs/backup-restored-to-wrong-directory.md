# A store accepted the backup of another group, or its parent directory, silently

**Found by** copying the wrong directory of `cluster backup`.

**Cause.** The store ignored the group in the manifest, and took a directory without a manifest for an empty disk.

**Fix.** It refuses another group's backup before it changes a file, and warns of a manifest in a subdirectory.

**Test.** `TestStoreRefusesTheBackupOfAnotherGroup`, `TestStoreWarnsOfACopyThatMayBeIncomplete`.
