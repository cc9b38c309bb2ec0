# A file call that another script made fail had no edge

- **Found by:** an independent test of scripts.
- **How it showed:** `rmdir` with `ENOTEMPTY`, `chmod`, `link` or `chdir` with `ENOENT`, and `open` with `EACCES` could replay before their cause.
- **Cause:** only a few pairs of call and error counted as reads.
- **Fix:** every error that depends on the state of a path is a read of it, and `ENOTEMPTY` is a listing. So are `chdir` and `getxattr`, and `setxattr` is a write. These requests only order scripts; `races` and `history` leave them out.
- **Failed attempt:** `getxattr` first shared the limit of 16 checks, so `ls -l` lost the edges of half of its files. An independent check found that. It now has its own limit, and is dropped after a `stat` of its path.
- **Later:** `readlink` with `EINVAL` counts toward that second limit too, since `realpath` makes one for each component of each path.
- **Test:** `TestAttributeChecksDisplaceNoOtherCheck` and `TestFailedCallFollowsItsCause` in `analysis/causal`.
