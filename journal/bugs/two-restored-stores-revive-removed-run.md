# Open: `two-restored-stores-revive-removed-run`

**Found by** a review of the documented limits.

**Symptom.** A removed run can return, with its secrets, if two stores are restored from a backup that has it.

**Cause.** The third store merges 256 tombstones into one without signatures. The two restored stores then do not accept its removal, and outvote it.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/two-restored-stores-revive-removed-run` in `test/reproducers` is expected to fail.
