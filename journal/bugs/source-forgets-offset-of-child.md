# `--source` gave a parent and its child separate file offsets

- **Found by:** an independent test of the core.
- **Symptom:** with an unedited directory, `{ head -1; read host; } <hosts` read the first line twice, and the replay said `reproduced`.
- **Cause:** a fork copied the offsets of the served files, although both processes share the open file description.
- **Fix:** the processes of a script share those offsets.
- **Cost:** unsynchronized reads of one served description can interleave in another order than they did.
- **Test:** `TestUneditedDirectoryReplaysAsRecorded`.
