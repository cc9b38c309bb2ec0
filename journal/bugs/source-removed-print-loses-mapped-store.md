# Open: `source-removed-print-loses-mapped-store`

- **Found by:** tests of `--source`.
- **Symptom:** a script stores through one mapping of a file, prints, and reads the byte through a second mapping. Without the print it diverges.
- **Likely cause:** the mappings are not [aliases in a replay](../mappings.md), so the byte arrives only with the recorded access that the edit removes. `ps` shows a gap for each mapping.
- **Not attempted.**
- **Test:** `TestRemovedOutputKeepsAStoreToASecondMapping` is expected to fail.
