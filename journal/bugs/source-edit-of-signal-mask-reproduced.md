# `--source` skipped calls that had an effect

- **Found by:** an independent test of replay.
- **How it showed:** it said `reproduced` for edits that blocked a signal, removed `>&2` inside `$(...)`, removed a link to a time zone, or changed a file that `sendfile` sent.
  It diverged for an unchanged directory, because `shutil.copy` saw the mode 0755.
- **Cause:** a call was optional by its name or its first path. Only the first argument of a transfer was examined, and the status of a served file was invented.
- **Fix:** only reading calls are optional for time zones and Python's cache, apart from those that write that cache. A lock, and a `dup2` over a descriptor that is no stream, are required.
  The unedited replay supplies the recorded signal masks, and a signal diverges if the edit has changed whether it is blocked. Requiring equal masks at every call would reject edits that no signal tests.
  A transfer is compared with the recorded bytes. A served file keeps its recorded status.
- **Test:** `TestEditOfCallWithEffectDiverges`, `TestKernelTransferOfEditedFileDiverges`.
- **Cost:** both replays read memory at each change of a mask. A copy to a file is an error if no local file shows what was copied.
