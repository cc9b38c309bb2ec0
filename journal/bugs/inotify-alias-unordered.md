# An inotify event under another path preceded its cause

- **Found by:** an independent check of the edge rules.
- **How it showed:** `IN_CLOSE_WRITE` replayed before the close if the directory was watched through a symbolic link, or the open file had been renamed.
- **Cause:** both ends were matched by the whole path.
- **Fix:** a close also counts under the path to which the file was renamed. An event that nothing under its own path explains is guessed to follow the last close or change of that file name.
- **Test:** `file_aliases_test.go` in `analysis/causal`.
