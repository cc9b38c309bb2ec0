# `--source` ignored an edit below a linked working directory

- **Found by:** An independent test of replay.
- **Symptom:** After `cd app/current`, Python opened `app/releases/5/push.py`, and the recorded file ran.
- **Cause:** Only `readlink` made a link known, and not `getcwd`.
- **Fix:** A result of `getcwd` that differs from the directory's name is a link too. An independent test of that fix found the same with `$(readlink -f "$0")`, so the processes of a script now share the links that concern a served path. Learning them from each open failed: the recording has the resolved path only for a relative one. The first sharing kept a link that the script had replaced, which gave a false divergence (`TestSourceDoesNotFollowALinkThatTheScriptHasReplaced`). A step that starts in a linked directory still misses it.
- **Cost:** None.
- **Test:** `TestEditBelowALinkedWorkingDirectoryIsNotIgnored`, `TestEditBehindALinkThatAChildResolvesIsNotIgnored`.
