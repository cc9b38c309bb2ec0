# A worker with a hung disk blocked a replay

- **Found by:** an independent test of workers.
- **How it showed:** with one worker's cache on a frozen file system, the replay waited without a message.
- **Cause:** the worker went on answering polls while it opened the recording.
- **Fix:** it creates a file in its cache every 2 s during a replay. If that takes 30 s, its polls fail and its scripts move.
- **Test:** `TestScriptsOfAWorkerWithAHungDiskMove` in `replay/worker`.
