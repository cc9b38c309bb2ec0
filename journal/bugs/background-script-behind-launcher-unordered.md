# A script in the background could replay before its launcher

**Found by** an independent test of the fixes of the order.

**Symptom.** A `reprise record` that an unrecorded shell under `sudo` or `runuser` started in the background could replay before that launcher.

**Cause.** The script is an orphan, so it records no ancestor that names its launcher.

**Fix.** A script whose parent is init, or an ancestor above the parent of the launcher's script, is guessed to follow the exec of each launcher that was running within 5 s before its start.

**Cost.** A service that init starts in that time gets the guess too. An orphan that starts later gets none.

**Test.** `TestOrphanedScriptFollowsARecentLauncher`.
