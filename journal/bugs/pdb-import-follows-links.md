# `pdb` could read a private file through a link

- **Found by:** Giving a link the name of a standard module.
- **Symptom:** The replayed process got the content of the link's target.
- **Cause:** Only the name that it asked for was checked.
- **Fix:** The resolved path must be a regular file of a standard library too.
- **Test:** `TestLinkInTheStandardLibraryGivesNoOtherFile`.
- **Cost:** None known.
