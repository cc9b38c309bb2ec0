# A command stopped waiting while the agent uploaded a large program

- **Symptom:** on overloaded cores, `history` listed no request of Node.js, uv or Java, also with a `scan_timeout` of one minute. Only the first runs of a cluster failed.
- **Cause:** a command waits 10 s for an agent that reports no progress. Saved segments and blocks of large files counted as progress, but a mapped file is one blob, of 100 MB for Node.js.
  With an agent that ran for about 2% of the time, `ps` showed one access and a `lost_tail` gap after 12 s.
- **Fix:** each MiB of a blob counts as progress the first time that an upload reads it. The same `ps` waited 54 s and showed the whole run.
