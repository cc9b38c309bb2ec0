# `why` blamed a child whose failure the script had ignored

- **Found by:** An independent test of `why`, with failures aimed at its rules.
- **Symptom:** The `rm` of an exit trap was the confirmed cause of a usage error. An `ls ... || true` was "the last thing that the script learned" before `grep` failed (ignored-child-error-blamed).
- **Cause:** The recording does not show whether a parent used an exit status, and the last child with an error was taken for the origin.
- **Fix:** A replay gives the parent the status 0 of that child. If it fails in the same way, the error is only a lead. Without a replay that also holds for a silent child that started after the script's message, or before the child that ended the script.
- **Test:** `TestErrorOfCleanUpIsNoCause`.
- **Cost:** One more replay for each failed child with a finding.
