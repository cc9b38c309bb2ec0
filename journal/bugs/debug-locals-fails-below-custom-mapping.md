# `locals` failed below an `eval` with its own mapping

- **Found by:** An independent test of the fixes.
- **Symptom:** `AttributeError` in place of the variables.
- **Cause:** The search for secrets called `items()` on the locals of every frame.
- **Fix:** It skips a scope that it cannot list.
- **Test:** `TestLocalsBelowAFrameWithAnotherMapping`.
- **Cost:** None known.
