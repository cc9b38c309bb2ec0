# `[[Groups]]` followed by `[[groups]]` dropped the earlier groups

- **Found by:** Independent test of the operator's tools.
- **Symptom:** `cluster add-group` made a fleet of only the new group.
- **Cause:** The TOML decoder starts an array of tables again at each new spelling.
- **Fix:** All headers get the first spelling before decoding. An inline array in another spelling is a duplicate key.
- **Test:** `TestEncodingsDecodeAlike`, `TestInlineArrayIsNotReplacedByTablesInAnotherLetterCase`.
- **Cost:** None.
