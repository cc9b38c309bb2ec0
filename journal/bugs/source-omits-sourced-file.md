# `source` omitted a sourced file without an extension

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After `. ./functions`, that file was not written, also with `--all`.
- **Cause:** Code was selected by its name.
- **Fix:** A file is also code if a shell reads it as it does for `.`: bash asks for its exact size, and dash reads from a private descriptor.
- **Test:** `TestSourcedFileIsSourceWhateverItsName`.
- **Cost:** None. Perl's `require` of such a file makes the same calls as a read of data, so that is still omitted.
