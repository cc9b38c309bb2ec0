# `--source` diverged at an added `echo >&2` in dash

- **Found by:** adding output to scripts in six languages, to check another fix.
- **How it showed:** the replay diverged at `close(1)`.
- **Cause:** dash saves a stream and closes it before it redirects it. Every close of a stream was required.
- **Fix:** it is optional while the edit holds a duplicate of that stream.
- **Test:** the case `dash` of `TestEditedSourceMayAddOutput`.
- **Cost:** none.
