# Workers, the debugger and three flags started every script at once

- **Found by:** The fix of [the plain replay](sequential-scripts-start-at-once.md), which left them out.
- **Cause:** They also wait for something outside their session, and so could not tell that they needed another script.
- **Fix:** `--until` and `--source` start scripts as a plain replay does. A live replay, and a worker that runs ahead, start more when only their own waits have held
  them for 100 ms. Workers with gates start more when the command sees that none can advance. The debugger starts 64 at a time.
- **Test:** `TestControlledScriptsStartWhenTheyAreNeeded`, `TestWorkersStartScriptsWhenTheyAreNeeded`, `TestContinueStartsScriptsInBatches`.
