# `why` dismissed both of two failed children

- **Found by:** An independent test of the fixes.
- **Symptom:** With `cat $name || status=1` in a loop, neither missing file was the probable cause.
- **Cause:** Each exit status was tested alone, and the other still failed the script.
- **Fix:** A status counts as ignored only if it also makes no difference when the other children exit with 0.
- **Test:** `TestEachOfTwoFailedChildrenMayFailTheScript`.
- **Cost:** Up to two more trials for each such child.
