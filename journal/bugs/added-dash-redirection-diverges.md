# `--source` diverged at an added `echo >&2` in dash

- **Found by:** adding output to scripts in six languages, to check another fix.
- **Cause:** dash saves a stream and closes it before it redirects it. Every close of a stream was required.
- **Tried and undone:** commit `4ae3eae8` made the close optional while the edit holds a duplicate. An independent test of that fix showed that an added `exec >&-` was then called `reproduced`, which is worse.
- **Fix:** the descriptor now counts as closed. Until it is reopened, its use and any required call diverge, as for [a captured output](added-stderr-line-in-substitution-diverges.md).
- **Test:** `TestEditedShellScriptMayRedirectOnlyItsAddedOutput`, which also adds `exec >&-`.
