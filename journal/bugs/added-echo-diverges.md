# An added echo diverged before a redirected one

- **Found by:** A trial of `--source` on the corpus.
- **Symptom:** Four shell scripts diverged at a missing `newfstatat(1)` after `echo` was added as their first line.
- **Cause:** stdio examines its descriptor once, at the first output. That call was optional for a stream or a pipe, but not for a file.
- **Fix:** It is optional on descriptor 1.
- **Test:** `TestEditedSourceMayAddOutput`.
