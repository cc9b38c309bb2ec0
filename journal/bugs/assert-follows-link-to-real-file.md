# `--assert` read the real file behind an absolute link

- **Found by:** An independent test of the on-call tools.
- **Symptom:** `explore` said `no_failure` for two unlocked increments, because the assertion read the machine's counter through `current -> /srv/app/releases/1`.
- **Cause:** The assertion has the machine's root directory, against which the kernel resolves an absolute link below `$REPRISE_ROOT`.
- **Fix:** After an attempt, a relative link is mounted over each absolute one that leads to a path that the scripts used, and lies in a directory above such a path. Running the assertion inside the host was rejected: it would lose real sockets and files, which the manual gives it, and serve only one of several hosts. Finding every link of the machine takes a walk of all its disks. **Not covered:** a link in a directory that the scripts never came near.
- **Cost:** `readlink` shows such a link as relative.
- **Test:** `TestAssertionFollowsAnAbsoluteLinkToTheFilesOfTheAttempt`.
