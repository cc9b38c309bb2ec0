# `--assert` read the real file through a chain of two links

- **Found by:** An independent test of the fixes of `rollout` and `check`.
- **Symptom:** With `current -> /x/alternatives/app -> /x/releases/1`, `explore` said `no_failure` for two unlocked increments.
- **Cause:** Only the directories above the named and the resolved path were searched for absolute links.
- **Fix:** The target of each link that leads to something used is itself a used path.
- **Cost:** None.
- **Test:** `TestAssertionFollowsAnAbsoluteLinkToTheFilesOfTheAttempt`.
